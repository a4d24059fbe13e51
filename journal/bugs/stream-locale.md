# The launcher's locale overrode a command's

**Found by** an independent model tester (`clients1`: `launcher-locale-drops-lines`).

**How it showed.** `grep` dropped Latin-1 lines despite `--cmdenv LANG=C`.

**Cause.** Commands inherited the launcher's `LC_ALL`.

**Fix.** They get `LANG=C.UTF-8` and no `LC_*`. The worker's own locale was rejected, since results would differ between workers.

**Test.** `FileCommandsTest.aStreamedCommandsLocaleIsUtf8UnlessItIsGivenAnother`.

**Cost.** None.

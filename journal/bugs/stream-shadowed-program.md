# A shipped program lost to the worker's

**Found by** an independent model tester (`clients1`: `shipped-program-shadowed`).

**How it showed.** `--file sum --reducer sum` ran coreutils' `sum`.

**Cause.** The working folder was last on the `PATH`.

**Fix.** It is first, for the command alone, so Roost's own `sort` and `sleep` stay the system's.

**Test.** `StreamJobTest.aShippedProgramComesFirstButNotForRoostsOwnSort`.

**Cost.** None.

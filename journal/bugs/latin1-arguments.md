# Names that were not UTF-8 became other names

**Found by** an independent model tester (`clients`: `latin1-arguments`).

**How it showed.** `rm --purge` of one Latin-1 name destroyed another's file, and `get` wrote beside its working folder.

**Cause.** The JVM decodes such bytes as U+FFFD.

**Fix.** Where that character shows in an argument, `ROOST_CONF` or the working folder, `ProcessText` reads the bytes from `/proc` and refuses them.

**Test.** `FileCommandsTest.bytesThatAreNotUtf8AreRefused`.

**Cost.** No command runs in such a working folder.

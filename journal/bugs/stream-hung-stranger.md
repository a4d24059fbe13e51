# Any process's file on a hung disk stalled streamed commands

**Found by** a test of `cat >/dev/null` that timed out while a tester hung a disk on the same machine.

**Cause.** The [wait for helpers](stream-helper-cut.md) compared descriptors 1 and 200 of every process with the command's own. That asks each file's file system, however hung.

**Fix.** It compares the text of the links in `/proc`. The first try lost the command's process group, since a process substitution sets `$!`.

**Test.** `StreamJobTest.aStrangersFileOnAHungDiskHoldsNothingUp`, which needs root. **Cost.** One more short process after each command.

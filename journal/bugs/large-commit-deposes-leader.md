# A large commit made the leader step down

**Found by** an independent model tester, with 456,000 names in one commit on a loaded machine.

**How it showed.** The leader stepped down while it applied a commit that was within the limits.

**Cause.** A leader counted as stuck after 10 s without finishing an entry, even if it was busy with one.

**Fix.** Each key that an entry reads or changes counts as headway. A stalled disk still stops those.

**Test.** `SickMemberTest.aLeaderThatWorksLongOnOneEntryIsNotSick`.

**Cost.** None. Other changes still wait behind such an entry.

# An idle client's first call waited for a leader that had long been dead

[A model that timed the leader's death](../slower-short-jobs.md) noticed it. An idle client asks a member for the list of members every 5 s, and so met the silence by itself. But it still sent its next call to that member.

**Fix.** When that question goes unanswered, the client moves on, as after a failed call. **Test.** `MetaClientTest.anIdleClientLeavesADeadLeaderBeforeItsNextCall`. **Cost.** None.

**Left.** A call within about 8 s of a silent death still waits for it, for up to 3 s.

# One interrupted close failed the others of its command

**Found by** an independent tester (a model).

**How it showed.** 500 threads saved small files, and one in twenty gave up after 2 seconds. When the leader was paused, over 300 other closes failed with `OUTCOME_UNKNOWN`.

**Cause.** A joint command was repeated only while all its closers waited. After a lost reply, only a repeat can tell the outcome.

**Fix.** A lost try is repeated while any closer waits. The repeat carries the same log index, so it can do nothing that the lost try couldn't. If the log holds it back, no earlier try can be applied any more, so the refusal that follows is definite, and each file gets its own command.
The same happens to a command that is held back four times, so that one contested name holds up no others.

**Tests.** `JointCloseTest`, and `MetaClientTest.aFailureIsDefiniteOnceALostTryHasBeenHeldBack`.

**Cost.** An interrupted close is saved a little more often. Its error has always said that it may be.

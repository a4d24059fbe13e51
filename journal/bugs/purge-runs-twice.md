# A command that was retried after a long pause ran twice

**Found by** an independent model tester (`deletion/purge-runs-twice`).

**How it showed.** A client that lost the answer to `rm --purge` and slept for half an hour destroyed a newer file at that path.

**Cause.** The log forgets a command's id after 30 minutes, and nothing in a command said how old it was.

**Fix.** A command carries a reading of the log's clock from before its first try, and the log refuses one whose reply it may have forgotten.
The client then reports an unknown outcome, or sends a fresh command if no try was lost. A check by the client's own clock would not do: it can pause after the check.

**A failed attempt.** The first version learnt the clock from the refusal of an undated command. That sent every first command twice, whatever its size.

**Tests.** `RepliesTest.aCopyThatComesAfterItsReplyWasForgottenIsRefused`, `MetaClientTest.anOutdatedCommandIsSentAfreshOnlyIfNoTryOfItWasLost`.

**Cost.** One more round trip to the leader before a client's first change, and after ten idle minutes.

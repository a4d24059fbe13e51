# A node refused an analyst after her readmission

Found by an independent tester (a model).

**How it showed.** For a moment after `withdraw --undo`, a worker still refused her. A metadata node with old state did so for minutes.

**Cause.** Each node refused by the last list that it had heard.

**Fix.** A node that believes her withdrawn asks the current log before it refuses a connection or a request. If it can't, the request fails as any other that needs a leader. A worker no longer fails her jobs by its list, since the log ends them.

**Test.** `AccessTest.aReadmittedAnalystIsServedAtOnce`. It has no metadata node with old state.

**Left.** Web tokens still go by the node's own list.

**Cost.** One read of the metadata for each refusal of a genuine, withdrawn credential.

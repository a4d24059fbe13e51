# A drain that waited for a resume ended when its worker rebooted

**Found by** an independent model tester (`check5`: `held-drain-ends-at-a-restart`).

**How it showed.** After a recovery that had lost a move, `drain` let the three true holders go as each fell silent. Destroying them lost saved files.

**Cause.** A silent worker was exempt from the wait for older jobs, and so also from the wait for `meta resume`. **Fix.** It is exempt only from the first.

**Test.** `DrainTest.noWorkerIsLetGoBetweenLostChangesAndTheResume`. **Cost.** No drain ends before the resume.

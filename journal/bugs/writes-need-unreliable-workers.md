# Writes insisted on a rack that came and went, or on a head whose disk hung

**Found by** the project's own review, as a lead that a test then confirmed.

**How it showed.** If a second rack had only workers in a restart loop, new blocks went to them, and blocks in one rack were refused at each return. And if the only steady worker's disk hung, a client would try no other head.

**Cause.** Placement and the check of commits counted such a rack as live, though repair did not. The list of workers that clients get did not say which hang.

**Fix.** One rule, `Roster.spansRacks`, counts steady workers if there are any. Clients learn of hung disks, and then offer the unsteady workers too.

**Test.** `UnreadableCopiesTest.aWriteNeedsNoSecondRackWhoseOnlyWorkerComesAndGoes`, `WriteTest.aWorkerWhoseDiskHangsIsNotSteady`.

**Cost.** Such data lies in one rack until the other has a steady worker, which is where repair put it anyway.

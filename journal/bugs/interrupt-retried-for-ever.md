# A task that left its thread interrupted was tried for ever

**Found by** an independent model tester (`jobs`).

**How it showed.** A mapper set its interrupt flag and returned. Its job never ended.

**Cause.** The next write threw, and whatever storage throws was the cluster's fault.

**Fix.** An interrupt in an attempt that nobody killed is the task's fault. It uses up a try, and the error says so.

**Test.** `AttemptTest.anInterruptThatTheJobLeftUsesUpATry`.

**Cost.** None.

# All writes failed beside one slow worker and one without inodes

**Found by** an independent model tester (`copies`).

**How it showed.** Each `put` ended with "11 pipelines broke in a row". The second rack had only those two workers.

**Cause.** The worker without inodes reported free bytes, so the slow one seemed needless. Placement then preferred the worker that had just failed the writer, and the slow one broke off its writes at each heartbeat.

**Fix.** A slow worker comes before one that has failed the writer, whatever made it fail. Once chosen so, it is not shunned for 30 s.

**Test.** `SlowWorkersTest.itIsWrittenToInPlaceOfWorkersThatHaveFailedTheWriter`.

**Cost.** Each new writer still tries the broken worker first.

# A client failed once its own worker was forgotten

**Found by** an independent model tester (`clients`: a lead).

**How it showed.** In a test: a client that names its worker, as `roost s3 --node` does, fails with `INVALID` once that worker has left the cluster's list.

**Cause.** Every new list was checked for the name, as the first one is for a misspelling.

**Fix.** Only the first is. Later the client goes on as one outside the cluster.

**Test.** `OwnWorkerTest`. **Cost.** None.

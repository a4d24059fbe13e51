# The audit trail reported reads that had not happened

**Found by** an independent model tester, on a running cluster. Bob, who could read only `/ann/open`, ran `roost get /ann`. The trail of a private file in `/ann` then showed his `read`.

**Cause.** A fetch was one entry for the path that was asked for, whatever it returned.

**Fix.** A folder that the caller may not read is recorded as listed, and each part that she gets has its own entry.

**Test.** `AuditTest.aFetchOfAPartlySharedTreeIsAuditedAsWhatItGot`. **Cost.** An entry for each such part.

# A former holder kept purged bytes for 30 minutes after a resume

Found by an independent model tester (`operator3`), by reading.

**How it showed.** Only in a test: while deletion was held, a worker that had left a group planned its next look for half an hour later.

**Cause.** Heartbeats tell only a group's members of the resume.

**Fix.** A former member with bytes to free asks every 20 s while deletion is held.

**Test.** `GroupPlannerTest.aFormerMemberSoonLearnsThatDeletionHasResumed`. **Cost.** Those requests.

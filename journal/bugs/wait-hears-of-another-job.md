# A waiting client could hear of another job

**Found by** the developers, [by reading](../ids.md). It was never seen.

**How it could show.** The metadata loses a running job, and a new job gets its id, at odds of up to 1 in 100,000. The command that waited for the first would report the second's end as its own.

**Fix.** A wait also compares the time of submission, which the leader sets, and ends with an error if it has changed. The ids are as before: `job status ID` shows the job that has that id now.

**Test.** `JobWaitTest.anotherJobThatHasItsIdAfterAnOutageIsNotTakenForIt`.

**Cost.** None.

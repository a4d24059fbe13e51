# A job whose `Check` throws succeeded if it had nothing to sample

Found by an independent model tester (`jobs`).

**How it showed.** With no `--input`, an empty folder or only empty files, the check never ran before the maps, and the job succeeded.

**Cause.** The first sample task runs the check, and such a plan had none.

**Fix.** A job that needs boundaries always has a sample task (`Sample.of`).

**Test.** `PlannerTest.theCheckGetsATaskEvenWithNothingToSample`. **Cost.** One short task in such jobs.

# A repeated S3 delete was acknowledged without a witness

**Found by** an independent tester (a model), who read [the fix for unwitnessed changes](change-without-witness.md).

**How it showed.** With all workers down, a delete got 503 but was applied, and its repeat succeeded. After a start on old folders the file was back, and no loss was reported.

**Cause.** The leader asked for no witness of a refusal, and the endpoint turns "no such file" into success.

**Fix.** The refusals of the endpoint's changes wait for a witness too.

**Test.** `LostChangesTest.withoutAWitnessNeitherADeleteNorItsRepeatIsAcknowledged`.

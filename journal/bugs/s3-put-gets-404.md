# An S3 put that raced a delete got 404

**Found by** an independent tester (a model).

**How it showed.** 34 of 233 plain puts got `NoSuchKey` while another client deleted their key.

**Cause.** A put at a taken key looks the file up, to compare it. If the file had gone by then, that look-up's error became the answer.

**Fix.** It gets 503, which clients retry, as for any other change in that moment.

**Test.** `repeats_beside_deletes` in `S3WritesTest`.

**Cost.** One retry in that race.

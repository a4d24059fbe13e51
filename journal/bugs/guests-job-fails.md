# A guest's job failed for a file that it did not read

**Found by** an independent tester (a model), in the unreleased rules for hosts and guests.

**How it showed.** The host added a file to its input, and somebody revoked an unrelated share.

**Cause.** The pinned input was judged by today's owners.

**Fix.** The job records the owners of such inputs when it is submitted.

**Test.** `PrivacyTest.aGuestsJobIsJudgedByWhoseFilesItsInputHad`.

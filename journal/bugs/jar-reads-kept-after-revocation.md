# A jar could read what it had kept of files that were closed since

**Found by** a model that checked the release.

**How it showed.** By reading: a jar's code can ask for any cell under its form.

**Cause.** The form named the owner, and nothing of her rights.

**Fix.** It also names the last revocation before the job's submission. Scans are not affected.

**Test.** `PrivacyTest.aJarFindsNothingThatItKeptBeforeARevocation`.

**Cost and limits.** This holds from format 6. Any revocation, withdrawal or `chown` makes every analyst's jar map its input again. A job that is running keeps its form, and a move is no revocation.

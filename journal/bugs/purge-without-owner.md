# After an upgrade, any analyst could purge the whole cohort

**Found by** the project's own review.

**How it showed.** What was stored before owners came counted as everybody's, for `rm -r --purge` too.

**Fix.** Only an admin purges an entry without an owner, or a folder that holds one. Entries that an earlier release logged apply as they did.

**Test.** `PurgeTest.onlyAnAdminPurgesWhatHasNoOwner`. **Cost.** Analysts need an admin's `chown` before they purge their own old files.

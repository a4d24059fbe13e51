# `rm --purge` exited 0, and the file lived on

**Found by** an independent model tester (`history/purge-misses-restore`). The renamed folder was found by the project's own review.

**How it showed.** A `restore` at the same moment outlasted the purge. And a file that was removed before its folder was renamed stayed in the trash
when its new path was purged.

**Cause.** A purge was three requests, and the trash went only by the paths that things had at their removal.

**Fix.** One log entry searches the trash and takes the path. A long trash takes several, and the path goes in the last. A removal records its folder's
id, and the search follows that folder to where it is now. A log of renames was considered: it would also have purged what other folders of the same
name had left, as with a nightly `/staging`.

`restore` had the same gap between its listing and its entry. The entry now looks for a later removal itself.

**What the fix broke.** Another model tester (`meta2`) showed that a purge which was refused another's removal still took the moved folder, and with it the only
way from the new name to the trash. Such a purge now changes nothing.

**Test.** `PurgeTest`. **Cost.** The search runs on all five nodes, up to 50,000 look-ups an entry. Removals from before the upgrade go by their paths alone.

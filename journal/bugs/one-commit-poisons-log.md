# One legal commit ended every metadata node, at each start

**Found by** two independent model testers (`guards/one-commit-poisons-log`, `limits/poison-entry.sh`).

**How it showed.** A task wrote 600 files, each 8,000 folders deep. All five nodes ran out of heap while they applied the entry, and again after a restart.

**Cause.** An entry's bytes were bounded, but not its work: two bytes make a folder.

**Fix.** The leader counts a commit's files and folders before it logs it, and refuses over 500,000. A batch of results counts its folders too.
Three more entries had work out of proportion: replacing a deep result and checking nested inputs took the square of the depth, and a second gatherer
took every file of the job out one by one. The first two are linear now, and the third gives the job a new folder. A job's end reads one result at a time.

**Entries from before the upgrade.** Refusing them while they are applied was considered and dropped: a member with a larger heap may have applied one,
and the members would diverge. Each entry now carries its leader's format, and applies by that format's rules. Folders' totals are saved as
the entry goes, which leaves the same state with less than half the memory.

**Tests.** `MetaNodeTest.aCommitOfTooManyFoldersIsNeverLogged`, `DeepTreesTest.replacingADeepResultTakesWorkInProportionToIt`, `PurgeTest.entriesOfFormatThreeApplyAsTheyDidThen`.

**Cost.** The leader goes over each commit's paths once more. Format 4.

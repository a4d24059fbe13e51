# After a restore, `fsck` named sound files and passed lost ones

**Found by** two independent testers (models), with `upkeep/fsck-names-sound-files-after-restore` and a lead in `core`.

**How it showed.** `fsck --files` named 30 of 40 sound files, which the manual then says to purge. In another run it exited 0 though a file's bytes were holes on all three workers.

**Cause.** A worker reports a group only after it has tried to mend each missing block, and the leader took no report for no copy. And a worker went by its files' lengths, which punching keeps.

**Fix.** The leader tells unchecked groups from unheld ones. `fsck --files` reads their files, and `fsck` and `meta resume` say that workers are still looking.
While deletion is held, a worker asks the file system for holes in the live ranges, and checks those ranges first.

`meta resume` reports such blocks and goes on. My first form refused them as missing, which left the testers' scripts without a verdict.
That refusal is there for workers that were not started, and none of those can bring back what all holders have freed. It also asked for `--anyway` over the part of a dead upload.

**Rejected.** Reporting before the mends would make every emptied worker list all its blocks as damaged in each heartbeat. Reading everything after a restore would take days.

**Later.** A freed file that covers no whole page leaves zeros and no hole. That has [its own fix](fsck-passes-small-freed-file.md).

**Tests.** `AcknowledgedCopiesTest.afterARestoreNothingIsAcknowledgedOnBytesThatMayHaveBeenFreed` and `LivenessTest.aHolderThatWithdrawsItsCopyOrRestartsIsNotTrusted`.

# A hung share on the workers failed jobs that never used it

**Found by** an independent tester (a model), with `hung-share-stops-all-jobs`.

**How it showed.** No runner started, and jobs failed after four minutes. A restarted worker never came up.

**Cause.** `confine.sh` made each mount read-only by its path, and `mount` looked at that path first, which asks the share's server.

**Fix.** `mount` and `findmnt` no longer canonicalize. That is not enough for a mount *below* a hung share, as NFS makes for each export, since its path leads through the share. So one `mount_setattr` on `/` comes first, and the runner's own folders are made writable again. The loop then finds nothing to do, or everything if that call failed.

| Other option | Why not |
|---|---|
| Skip a mount that doesn't answer | It would be writable when it wakes |
| Cover it | A job that needs it later would find it empty |
| `mount -o ro=recursive` | Debian 12's util-linux lacks it |
| Make the call from Java | One more JVM for each runner. Perl, which every Debian and Ubuntu has, makes it in one line |

I first thought that `findmnt` only reads the table. The test showed that `--uniq` resolves every path.

**Test.** `ConfinementTest.aHungShareStopsNoRunnerAndIsReadOnlyWhenItWakes`, with and without Perl.

**Cost and limits.** Without Perl or Linux 5.12, a writable mount below a hung share still holds up runners. The tests use a stopped FUSE server, not NFS.

# A retired worker held up `meta resume`

**Found by** an independent tester (a model), while testing the upgrade.

**How it showed.** A worker was drained and switched off before a backup. After the restore, `meta resume` asked for it, or for `--anyway`.

**Cause.** My [fix for drains](drain-undone-by-reboot.md) keeps such a worker on record until `upgrade finish`, and `resume` wanted an answer from every worker on record.

**Fix.** It wants none from a drained worker that holds nothing. Repeating `drain` for a worker that has been forgotten now succeeds too.

**Left.** Until `upgrade finish`, the worker could be listed again after a failover, so the tester's script still failed. See [the later fix](retired-workers-still-count.md).

**Test.** `BackupTest.aDrainedWorkerThatIsSwitchedOffHoldsUpNoResume`.

# A restore revived a rotated credential, and a recovery a revoked share

**Found by** an independent tester (a model), with `restore-revives-rotated-credential`.

**How it showed.** The backup from step 1 of the upgrade was restored with every worker up, and the lost file read the analyst's data again. After a recovery that lost changes, a revoked share worked again.

**Cause.** The leader's repeat of the rotation was refused in format 6, and nobody heard of the refusal. The next revocation replaced what the workers remembered. Shares were ended again only in a frozen cluster.

**Fix.** Workers keep what the log lacks until it has it, and the leader logs it in the format that it needs. See [the design](../what-a-restore-turns-back.md).

**Tests.** `KnownIdsTest`; in `MetaNodeTest`, `aRotationOutlastsABackupOfAFormatThatHasNone`, `soDoesAFinishedUpgrade`, `aLaterRevocationHidesNothingThatALateWorkerRemembers` and `aWorkerHasAWithdrawalBeforeItIsAcknowledged`.

**Cost.** A revocation waits for one more sync on a worker. A restore no longer takes a cluster back to an earlier format.

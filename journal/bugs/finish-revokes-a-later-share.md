# `upgrade finish` took away a share

**Found by** an independent tester (a model), with `finish-revokes-a-later-share`.

**How it showed.** A recovery in format 7 lost a revocation. The admin repeated it, and later shared the folder again. The finish ended that share.

**Cause.** Format 7 repeats no revocation after a recovery, but the workers kept it, and format 8 [repeats](../what-a-restore-turns-back.md) all that they keep.

**Fix.** The ended shares in a list from before format 8 don't count beside a list of format 8, for the leader or a worker. Such a loss was the admin's to repair. A list of format 8 still counts beside an older backup.

**Tests.** `KnownIdsTest.whatARecoveryLostBeforeTheUpgradeIsNotRepeatedAtItsFinish`, and its neighbour.

**Cost.** If the admin has not repeated the revocation, the finish doesn't do it for her.

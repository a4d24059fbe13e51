# Two kinds of revocation still did not outlast a restore

**Found by** an independent tester (a model), as gaps in [their repeat](restore-undoes-revocations.md).

**How it showed.** After `meta resume`, a reader had a share back that was revoked by a removed folder's path. And a backup from before the upgrade brought back every share and membership that had ended since.

**Cause.** `RevocationLog` noted only live folders. Its repeat needs format 6, which an older backup lacks.

**Fix.** It also notes the shares of removed folders and the readers of their snapshots. In format 5, the frozen leader sends an ordinary revocation for each remembered right that the backup still gives.

**Rejected.** Raising the format while frozen would wait for every worker that the backup names, also one that is gone.

**Tests.** `PrivacyTest.soDoesOneByARemovedSourcesPath` and `aBackupFromBeforeTheUpgradeLosesThemByOrdinaryCommands`.

**Cost and limits.** More of the 200 places are used. In a backup of format 5, a folder in the trash keeps its shares, and purges, moves and `chown` must wait for the resume.

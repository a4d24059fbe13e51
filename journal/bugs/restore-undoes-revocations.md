# A restored backup undid revocations, and refused their repeat

**Found by** a model that checked the release (S4). Independent testers (models) found that purges and `chown` were refused until `meta resume`.

**How it showed.** After the resume, a reader had her revoked share back unless the admin remembered it. A purged file was open to its readers from the resume until its second purge.

**Cause.** Only the lost log knew of a revocation. A frozen cluster refused every change of files.

**Fix.** From format 6, workers remember the last 200 ended shares and memberships, by the folder's id (`RevocationLog`). That includes each share that ends below the named folder, since a backup may have it elsewhere, as a tester (a model) showed. A frozen leader ends them again. An admin can purge, move and `chown` before the resume. Workers still delete nothing until then. At first such a `chown` hid the withdrawals that late workers remembered, as a tester (a model) showed. It now counts as a move.

**Purges can't be repeated that way.** A folder may have been emptied by moves before it was purged. The backup has those files in it, so a repeat would destroy data that nobody withdrew.
A list of the purged files themselves has no bound, and [a bounded one failed](../repeating-purges.md). Their bytes are normally freed within minutes, so it is their names that return.

**Tests.** `PrivacyTest.aRevocationOutlastsTheRestoreOfAnEarlierBackup`, `onlyAnAdminRepeatsAPurgeOrAMoveBeforeTheClusterResumes`, `AccessTest.rightsAndTheTrailOutlastAFailoverAndARestore`.
`PrivacyTest.aPurgeOutlastsTheRestoreOfAnEarlierBackup` shows what is left.

**Cost and limits.** Each revocation sends every worker up to about 4 kB, which it saves. A right that was revoked and then given again stays revoked. Revocations of the last seconds are not remembered. [Two more gaps](restore-reopens-more-shares.md) were closed later.

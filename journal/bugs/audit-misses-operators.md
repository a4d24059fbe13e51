# The audit trail lacked drains, upgrades, recoveries and early purges

**Found by** a model that checked the release.

**How it showed.** A removal could leave the trash early, or the metadata go back in time, with no entry.

**Cause.** `Deeds` knew only users' commands on files, rights and jobs.

**Fix.** The log entry that makes each of these changes records it.

**Test.** `AuditTrailTest.drainsAndResumesAreRecorded` and `soAreTheUpgradeEachRecoveryAndEachEarlyPurge`.

**Cost and limits.** This holds from format 6. A restored backup shows only by its `resume`.

# A restored backup served revoked shares

**Found by** a model that checked the release.

**How it showed.** Between the restore and the admin's repeat of a revocation, the former reader could read again.

**Cause.** A frozen cluster refused only changes.

**Fix.** No share counts for reads until `meta resume`.

**Test.** `PrivacyTest.theSharesOfABackupRestUntilTheClusterResumes`.

**Cost and limits.** Readers wait for the resume. Nothing in a backup can know of later withdrawals and purges, so the admin must still repeat them, and until then a withdrawn analyst can read her own top folders.

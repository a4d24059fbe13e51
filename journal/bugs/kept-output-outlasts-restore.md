# After a restore, a jar could find what it kept of files that were closed to it

**Found by** a model that read [the repeat of revocations](restore-undoes-revocations.md). It was not shown on a cluster.

**How it showed.** A job after the resume had the same name for its kept output as one before the backup, though its owner had lost a right since.

**Cause.** That name holds the index of the last revocation. A restore sets the index back, and neither a repeated revocation nor an early `chown` may raise it.

**Fix.** The name holds the index of the last resume if that is later.

**Test.** `PrivacyTest.norWhatItKeptBeforeARestore`.

**Cost.** After any `meta resume`, analysts' jars map their whole input once. Scans don't.

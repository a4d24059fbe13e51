# After a restore, a revoked analyst read her open file to its end

**Found by** an independent tester (a model), with `restore-reopens-revoked-reads`.

**How it showed.** The share stayed revoked, but a `cat` from before the revocation went on after the restore, and gave all 120 MiB.

**Cause.** A worker checks a ticket again only if it is older than the last revocation. The restore set that index back, and the repeated revocation did not raise it.

**Fix.** From format 8 a repeat takes a new index. In any format, a worker also goes by the last revocation that it remembers.

**Tests.** `ReadGuardTest`, and `RotationsTest.whatAWorkerRemembersOnlyRaisesIt` for the index.

**Cost.** Until the next revocation, a worker of an older format asks the metadata once about each right.

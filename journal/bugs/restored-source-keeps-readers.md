# A snapshot's reader could not be revoked once its source was restored

**Found by** an independent tester (a model), in the unreleased rules for hosts and guests.

**How it showed.** After `rm`, `share --read`, `restore` and `share --revoke`, he still read the snapshot.

**Cause.** The snapshot's own readers counted always, but changed only while the source was removed.

**Fix.** They count only while it is removed, and a revocation always reaches them.

**Test.** `PrivacyTest.aReaderOfARemovedSourceIsRevokedAfterItsRestoreToo`.

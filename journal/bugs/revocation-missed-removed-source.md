# A revocation left snapshots of a removed folder open

**Found by** reading, and shown on a running cluster. Alice shares `/cohort` with bob, who takes a snapshot. She removes `/cohort` and loads it again. `roost share /cohort --revoke bob` then exited 0, and bob went on reading his snapshot.
Without the second load it exited 3, so once the trash had expired she could not end his right at all. Shares go by a folder's id, and the snapshot's source is the removed folder.

**Fix.** A revocation also ends the shares of her removed folders that a purge of the path would find. It succeeds at a missing path if it ends any.

**Tests.** `SnapshotsTest.aRevocationReachesASourceThatWasRemoved`, `theNextOwnerOfAPathRevokesNothingOfTheLasts`. **Cost.** A second pass over the shared folders for each revocation.

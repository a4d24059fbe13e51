# A reader paid for a snapshot that he could not delete

**Found by** an independent tester (a model). Our fix for readers' snapshots in quotas had caused it.

**How it showed.** Bob froze Alice's folder at a path inside her own, and she revoked his share. Once her removal had left the trash, it filled his quota, and he could neither see nor purge the snapshot.

**Cause.** The bill went to whoever had taken the oldest snapshot.

**Fix.** It goes to that snapshot's owner, unless the removal's owner or host can delete it.

**Test.** `AtticBillsTest.andWhileTheSnapshotLiesWhereSheCanDeleteIt`.

**Limit.** The payer is chosen when the removal leaves the trash, and again whenever a snapshot goes. A `chown` or move of the snapshot in between doesn't shift the bill.

**Left as it is.** Another tester (a model) put the snapshot in the folder of a third analyst, who then revoked Bob. He still pays. So he does for any file that he has left there, and its host or an admin can remove either.

**Cost.** Not measured. The choice adds checks of rights when a removal leaves the trash or a snapshot goes.

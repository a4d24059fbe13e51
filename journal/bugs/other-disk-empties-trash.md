# Another file system's "no space" purged the trash of well-filled disks

**Found by** an independent model tester (`last5`: `other-disk-empties-trash`).

**How it showed.** With workers 89% full, a map that overflowed a small `/var/tmp` cost no try, and the trash was purged for it.

**Cause.** Under an eighth free counted as low, which is 250 GB of a 2 TB disk, even if the free space never moved.

**Fix.** The disk must also have had under 4 MiB, or less than the attempt gave back. A task that fills it and tidies up between two measurements now spends a try. A first limit of 64 MiB left the script failing.

**Test.** `AttemptTest.norIsALargeDiskWithATenthFreeToBlame`. **Cost.** None.

**Left open** from the same tester: one analyst's jobs share a runner's `/tmp`, so its files can outlast their job, and count against another.

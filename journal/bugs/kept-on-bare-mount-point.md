# Kept output was written below an unmounted disk

Found by an independent model tester (`operator`).

**How it showed.** A disk was unmounted during a scan. The worker saved its shuffle on the bare mount point, where the next mount hid it from every purge.

**Cause.** `ShuffleFolder` made its folders without looking for the disk's identity file.

**Fix.** It looks before it makes any file, kept or scratch, and other disks take that disk's turns.

**Test.** `ShuffleLimitsTest.nothingIsWrittenOnTheBareMountPointOfADiskThatHasGone`. **Cost.** A `stat` for each file.

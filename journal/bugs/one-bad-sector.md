# One bad sector stopped a repair, a scrubber or a whole disk

**Found by** an independent model tester (`core`), on a file system whose drive fails reads.

| Where the sector lay | How it showed | Cause | Fix |
|---|---|---|---|
| In a block's last copy | The block's later files were never copied, and went with that worker | A read of several frames fails whole. So the good frames before the sector were refused, and the repair gave up at a frame that it knew to be good | After such an error the frames are read one by one, up to the bad one |
| In a group's folder | That disk was never scrubbed again | The failed listing ended each pass | The scrubber skips the folder, and tells the group's keeper |
| Under `disk.probe` | The worker gave the disk up at each start | The probe wrote one byte, for which the kernel first reads the page | It writes the whole page |

The first fix of the scrubber passed its test and failed the script. A bad sector fails the listing midway, with an unchecked exception that no caller caught. The listing now throws a plain one. Only the script shows that.

**Tests.** `ReconcileTest.aBadSectorInTheLastCopyCostsOnlyItsFrame` and `aFolderThatCannotBeListedDoesNotStopTheScrubber`, and `HungDiskTest.aProbeWritesAWholePageSoThatItNeverReadsOne`.

**Cost.** A bad sector is tried once more for each read that meets it.

# A save that came just after an election had no witness

**How it showed.** By reading, and then in a unit test. If all five metadata nodes later started on folders that lacked only that save, no worker could show the loss.

**Cause.** A save that arrived before any worker's report was marked as one that none could witness. It kept the mark though workers reported while it waited for its turn, so the witnesses got an index that still stood before it.

**Fix.** The mark is checked again just before the save is logged. A save that the index doesn't cover is counted in `saves_unwitnessed`.

**Test.** `IdsTest.aSaveThatWaitedWhileTheFirstReportsCameIsWitnessed`, and `WitnessesTest`.

# A repeated write left a copy that outlived the file's purge

Found by the project's own review.

**Cause.** A small write that is slow is made again, and so are the frames of a pipeline that breaks. The losing copy is uncommitted, so it was garbage only once its block had settled: after ten minutes beside a trickle of files, and
never while a slow writer had the block.

**Fix.** A file records the ranges to which its writer sent bytes in vain. When it is freed, so are they, unless they touch a live range. A losing try sends nothing after the race is decided.

**Rejected.** Sealing those blocks at the purge: tasks whose output is in them would run again. Giving the range up once the loser has its receipt: a command exits before that.

**Left.** An abandoned write or a losing attempt of a task belongs to no file. A range has no receipt, so a dishonest writer can name another's uncommitted bytes, and make that write fail.

**Tests.** `BlocksTest.aFilesStrayCopiesGoWithItButTakeNothingThatIsLive`; `WriteTest.aSmallFileRecordsTheCopyThatLostTheRace` and `aFileRecordsWhatABrokenPipelineWasSent`.

**Cost.** About 20 bytes of metadata for each such copy.

# A task's word of a full disk cost kept output

**Found by** the developers, by reading.

**How it showed.** A task met `No space left on device` on another file system. Its worker dropped kept output until twice the task's bytes were free.

**Fix.** Unless a disk was seen full, the worker evicts only if its running attempts could have filled one, by each writing as much as this one.

**Test.** `BookkeeperTest.tasksThatWroteLessThanIsFreeCostNoKeptOutput`, which was an expected failure.

**Not bugs.** A task that wrote more than is free still causes an eviction, since it may have filled the disk and tidied up. The system's words are matched in English, but the launcher and a task's shell both set the locale to `C.UTF-8`.

**Cost.** None.

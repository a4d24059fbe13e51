# Reuse dropped records of a file that a snapshot showed again

Found by an independent tester (a model): `snapshot-in-input-loses-records` and `snapshot-in-input-changes-scan`. A kept job reported 40 files and had the records of 30.

**Cause.** Kept work knows a file by its address, which a snapshot shares. Two claims on one cell were joined into one.

**Fix.** A kept pipeline that would read one file at two paths is refused, with or without reuse. The planner finds such files (`Twins`), and the maps judge them.
The first idea was to refuse in the planner. That would also refuse a snapshot that is hidden or excluded, which only the job's format knows.

**Cost,** not timed. A kept job whose input holds a snapshot and has changed is planned in full, with up to two more walks. Past 2 MiB of such paths for a map, or 64 MiB in all, it is refused even if they are hidden.

**Test.** `RandomNightsTest` now takes snapshots inside the input, in plain view and hidden.

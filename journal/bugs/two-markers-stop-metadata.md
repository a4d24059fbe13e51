# Two replacements of an empty file stopped all metadata nodes

**Found by** independent testers (models): `core/two-markers-kill-all-metadata` and `record/two-touches-kill-the-metadata`.

**How it showed.** Clients replaced one empty file at once while a job read its folder. When the job ended, all five nodes crashed, and again at every start.

**Cause.** The saves shared a log entry. History is keyed by name and log index, so there were two departures for one row, and the reaper threw at the second. The second row also overwrote the link that the job should see.

**Fix.** Replacements get their own entries, and the reaper passes over a missing row. In format 6 the first row wins.

**What failed.** The tolerant reaper alone could free live bytes: if a piece's second result and its join shared an entry, the first departure freed what the second row named.
By its code the scheduler sends no such batch, since a join starts only once its pieces are logged. So in a job's folder the first row wins in every format.

**Tests.** `EntryWorkTest`, `SavesTest` and `RandomEntriesTest`. Both scripts hold. A cluster that `3ae707c4` had left stuck started on the new build with its files.

**Cost.** Replacements of empty files no longer share entries. That was not timed.

# Two replacements of an empty file stopped all metadata nodes

**Found by** a model that tested or reviewed the release.

**How it showed.** All five crashed, at every start.

**Cause.** One entry left two departures for one row of history.

**Fix.** Replacements get their own entries, and the reaper passes over a missing row.

**Test.** `EntryWorkTest`. The case has not been rerun on processes, and no cost was timed.

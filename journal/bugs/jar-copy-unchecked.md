# One flipped bit in a runner's copy of a jar gave wrong output

Found by an independent model tester (`core1`).

**How it showed.** A job's jar packed a table. After a bit flipped in `scratch/tasks/RUNNER.jar`, the job succeeded with 81 wrong lines of 2,000.

**Cause.** A runner loads from its own copy, since the staged jar goes with its job. Only the staged jar was verified, and Java checks no checksum in a jar.

**Fix.** After each attempt, failed or not, the runner compares its copy with the staged jar, which the worker then verifies. If they differ the attempt fails at no cost in tries,
and the worker replaces the runner. The copy of an input that `stream --whole-file` makes had the same gap. It is now verified after the command, unless that has changed or removed it.
Such damage costs a try.

**Not covered.** The files to which a scan's reducer moves a table that outgrows its heap. They are a task's own temporary files.

**Tests.** `JobClassesTest`, and `StreamJobTest.aWholeFileThatRotsFailsTheAttemptThoughTheCommandMayChangeIt`.

**Cost.** Each attempt reads the jar twice more, and a whole file once more, mostly from the page cache.

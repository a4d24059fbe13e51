# One job's results exhausted each leader in turn

Found by independent model testers (`jobs`, `guards`), with 20,000 maps of 1,000 counters, and 1,000 maps of 20,000 files.

**Cause.** The scheduler kept every whole result until the job ended, and its successor loaded them all at once. Nothing bounded the tasks of all jobs.

**Fix.** A logged result leaves only an outline, and its counters only a total. Unlogged maps' counters are packed. A successor reads one result
at a time (`Condensed`), and only the running jobs' records. Ends over 32 KiB wait on their worker until the log has room (`Intake`), and workers drop results once they are logged.
A job whose tasks don't fit waits for others to end, and past 256 MiB of counters and keys the job with most fails (`Footprint`).

**Test.** `TotalsTest`.

**Cost.** A round trip for each large end, and an order for each logged result.

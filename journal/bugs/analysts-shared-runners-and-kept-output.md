# One analyst's code could change another's scan

**Found by** reading, while [binding credentials to jobs](task-credential-outlived-its-job.md).

**How it showed.** It was not staged. There were three ways:

- Streamed commands were children of the runner that ran everybody's scans, and a jar's runner served all who had that jar.
- The submitter names a job's kept form. A jar that claimed the scan's form would have added its records to the shuffle that later scans adopt.
- A task named the kept shuffle to search, and the addresses that its worker then called with the nodes' credential.

**Cause.** Sharing went by what the job said of itself.

**Fix.** `JobTrust` decides from the logged record. Only the scan and the import, without a jar, share a runner across analysts. Other jobs' runners and
kept forms are their owner's. A form also names the job's shape, since a scan that was submitted without its gatherer lays out its output differently.
The worker takes the shuffle and the sources of a search from the job's setup.

Outputs are still asked for by id alone. Ids are 64 secure random bits, and a task learns only those of its own shuffle.

**Tests.** `SecurityTest.twoAnalystsCodeNeverRunsInOneRunner`, `JobTrustTest`.

**Cost.** An analyst's first streamed job in five minutes starts a JVM on each worker. Two analysts with one jar each pay for a first night.

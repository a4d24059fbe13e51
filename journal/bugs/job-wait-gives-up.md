# `job wait` returned while its job ran

**Found by** a developer, once, in a scan of 5,000 phenotypes under heavy load. Its exit code was not kept.

**Cause.** One poll that found no leader for 30 s ended the wait with exit 6, "Lost sight of job". That is the only way out for a running job, short of a refused credential or an internal error.
Exit 0 takes a record that says `SUCCEEDED`, and only the applied entry that publishes the output makes one. So it was no wrong answer.

**Fix.** The commands wait through any outage, and say so once for each. `JobClient.await` still throws `UNAVAILABLE`, as its callers expect.

**Test.** `JobWaitTest`.

**Cost.** A script waits for as long as the cluster is down.

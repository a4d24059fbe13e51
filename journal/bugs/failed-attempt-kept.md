# A job succeeded on a failed attempt's kept output, or on a mix of two attempts

Found by an independent model tester (`nights`), and the mix by the project's own review.

**How it showed.** A kept job's mapper threw from `close()`. Its next try adopted the failed try's cells, read nothing, and succeeded without the lines that it couldn't decode.
Also, all attempts of a kept map had one digest. So with a mapper that isn't deterministic, a rerun passed for the first attempt, and reducers could read both.

**Cause.** A source kept an output as soon as the runner had handed it over. After that the attempt can still fail, in `close()` or when the worker checks the staged jar, or lose to a backup.
The digest was the plan's, because attempts that adopt different cells write different bytes.

**Fix.** The scheduler sends `KeepOutputs` when it accepts a map, and again in a new session. Anything else goes with its job. Each cell has a digest of its records, which is kept with it,
and a map's digest is the sum over its cells and notices, made or adopted. Kept cells also name the build of the runner that mapped them, and only that build adopts them:
the form names the submitter's build alone. The `state` file has a new version, so all that was kept before is removed.

**Not chosen.** Keeping what the worker sees succeed needs no message, but keeps a losing backup's output, from which a later night would differ.

**Tests.** `KeptMapTaskTest`, `AdoptionTest.whatAnotherBuildMappedIsMappedAgain`, and the cases of accepted attempts in `KeptMapsTest` and the shuffle's `KeptShuffleTest`. Both simulations' kept jobs may now be fickle.

**Cost.** One small order for each map. The first scan after the upgrade decodes everything.

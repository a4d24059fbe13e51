# An argument that was left out of `keep`'s text gave stale output

**Found by** the developers, as what remained of [static fields in kept work](static-field-in-kept-work.md).

**How it showed.** A jar's mapper used an argument that its author had not put in the text. A job with another value got the first job's records, and exited 0.

**Cause.** Kept output was named by that text alone, so forgetting was unsafe.

**Fix.** A jar's kept output is also named by `Job.keptArgs`, which by default are all the arguments. Its kept mappers and gatherers are defined with only those, so they can't use one that is missing from the name. That holds with `--no-reuse` too.

**Rejected.** I had thought that naming output by all arguments would end reuse between jobs. It only makes a job say which arguments its mappers can do without. Hashing what the mapper has captured needs no new method, but can't see into static fields or the JDK's objects.

**Older commands.** The command makes the name, so the released one still got stale output from an upgraded cluster. The leader now adds a digest of all the arguments to a jar's name if that has none (`OlderSpecs`). It does so before it logs the job, so no format is needed. Scans keep their names.
On real processes, the released command then got the right answer for another argument, and reused its input for the same one.

**Tests.** `ReuseTest.aUsersPipelineIsReusedUntilItsArgumentsOrItsCodeChange` and `MetaNodeTest.anOlderCommandsJarSharesKeptOutputOnlyWithEqualArguments`.

**Cost.** A jar that relied on reuse between jobs with different arguments maps its input for each set of them, until it overrides `keptArgs`.

# The search for programs failed sound jobs of `each`, and missed programs

**Found by** an independent tester (a model), with `each-hangs-on-share-in-a-comment`, `each-times-out-reading-an-image`, `resume-misses-odd-path-in-script` and `resume-misses-program-of-imported-module`. The first two came with [an earlier fix](resume-misses-joined-paths.md).

**How it showed.** A job "made no progress" because a comment named a hung share, or because every runner read a whole image from a slow one. `--resume` mixed two versions of a program whose path had an `@`, or that an imported module named.

**Cause.** The task's own thread searched and read without a limit. Paths were cut at any unusual character. Shipped code was read only if it had `#!` or its whole name was spelled.

**Fix.** [A redesign](../versions-of-programs.md): `ProgramVersions`, `Fingerprints` and `InstalledPrograms`. All shipped code is read. A large reference also reports progress while it is read.

**Tests.** `ProgramVersionsTest`, and in `InstalledProgramsTest`, `aScriptMayNameAnyFolder` and `shippedCodeIsSearchedThoughNothingSpellsItsName`.

**Cost and limits.** A hung share that a job names delays it by 10 s, and holds one thread until it wakes. A resume repeats the runs of that worker, and those whose large program has another time there. A computed name is still missed.

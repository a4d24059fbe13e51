# The archive's manual had dead links

**Found by** a developer (a model), who read the manual in an unpacked archive.

**How it showed.** Links to `journal/` and `bench/` led nowhere, among them those to the method of each figure.

**Cause.** `bin/package` copied only `docs/`, the README and the changelog.

**Fix.** It copies the journal and the benchmarks' two READMEs too.

**Test.** `packaging/check` follows every link of the archive's README, changelog and manual.

**Cost.** About 1 MB in the archive.

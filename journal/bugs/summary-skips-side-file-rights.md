# A scan used side files that its owner could not read

**Found by** an independent model tester, on a local cluster. Bob could only write in Alice's folder, and put a `.bed` beside her `.bim` and `.fam`.
His scan of that file was refused. Once she had scanned the same path, his succeeded, and printed the variants of her `.bim`.

**Cause.** The right to a side file is checked when a map looks it up. A job that takes an earlier job's summary runs no map.

**Fix.** A job joins no series if one of its inputs is a file whose folder its owner may not read.

**Test.** `CatalogueTest.whoMayNotReadAFilesSideFilesRecallsNothingThatWasMadeWithThem`. **Cost.** Such a job plans its whole input. It still decodes nothing twice.

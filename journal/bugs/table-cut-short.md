# Half a bgzip table was scanned as if whole

Found by an independent model tester (`limits`).

**How it showed.** A table cut between two blocks lost its later samples, with exit 0.

**Cause.** Tables had a gzip reader of their own, which knew nothing of BGZF's last block.

**Fix.** They use the reader of all other input (`GzipStream`).

**Test.** `TableTextTest.refusesBgzfWithoutItsLastBlock`. **Cost.** None known.

# Two temporary files of the scan had no checksum

**Found by** an independent reader of the journal and the code (a model).

**How it showed.** Only in a test. A bit that a worker's disk flipped changed the genotypes of a probe at position 0. It could also have changed a digit in the local copy of a `.loco` file.

**Cause.** Both were plain files.

**Fix.** Each probe's record has a checksum, and a mismatch fails the attempt. Predictions are parsed straight from the stored file, so there is no copy.

**Test.** `UnplacedProbesTest`. The copy has no test of its own, since no file is left to damage.

**Cost.** None to speak of.

# `cat` and `export` joined two jobs' parts

**Found by** two independent model testers (`clients`: `mixed-results`; `history`: `cat-mixes-outputs`).

**How it showed.** A newer result was moved into place during the command, which gave parts of both and exited 0.

**Cause.** Only the parts' names were kept from the listing, and each was looked up again at its turn. `scan --plot` did the same.

**Fix.** `RoostClient.snapshot` keeps each listed file's extents, and all three read through it. `get` did so already, `verify` reads local files, and S3 serves each object from one look-up.

**Test.** `FileCommandsTest.catGivesOneResultWhileAnotherIsMovedIntoPlace`.

**Cost.** The parts' extents are held in memory.

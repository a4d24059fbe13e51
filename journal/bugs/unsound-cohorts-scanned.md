# Batches that cancel each other were scanned with exit 0

Found by independent model testers of the release.

**How it showed.** Dosages that were not turned with GT, an array on the other strand, two genome builds, and one VCF for each person all gave rows.

**Cause.** Each file was well formed, and nothing compared them.

**Fix.** Each is refused. [The design and the thresholds](../unsound-cohorts.md).

**Test.** `UnsoundCohortsTest`, `PlinkBatchesTest`, and a case of each kind. **Cost.** A notice of two bytes for each cell, a count of each record's bits, and two passes over each record of dosages.

# Scans that were admitted crashed their runners

**Found by** three independent testers (models), as leads. The crashes of gene tests and fits showed in a sweep of sizes.

**How it showed.** With `--memory 1g`, a scan of dosages for 160,000 samples and 34 phenotypes failed with `OutOfMemoryError` after 199 s. Wide scans that shared a runner crashed it over a dozen times.

**Cause and fix.** No account covered all that a scan holds, or several scans. See [one account of a runner's heap](../heap-account.md).

**Tests.** `ScanMemoryTest` for a refusal and a gene test, `AccountTest`, `SharedHeapTest`, and one each in `ResidentsTest` and `PassesTest`.

**Cost.** A scan that only just fits is slower than a lucky one was. One at the very edge may be refused though it would have passed.

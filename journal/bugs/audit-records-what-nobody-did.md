# The trail had writes, purges and jobs that nobody did

Found by an independent tester (a model).

**How it showed.** `md5sum` of a job's output showed as a `write`, or as a refused one. A purge that found nothing showed as a purge. A job with over 100 paths showed under their common folder, often `/`, and so in every owner's trail.

**Cause.** Storing a checksum was called a write. The entry ignored a purge's outcome. The list of paths was folded to bound its size.

**Fix.** From format 6, the first two are not recorded, and a job's entry names all its paths.

**Test.** `AuditTrailTest.aStoredChecksumAndAPurgeOfNothingAreNoDeeds` and `aJobOfManyInputsConcernsThoseAlone`.

**Cost.** A job's entry is as long as its list of inputs.

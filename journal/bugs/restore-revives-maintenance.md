# A restore brought back a maintenance that had ended

**Found by** an independent tester (a model), with `restore-brings-back-ended-maintenance`.

**How it showed.** The worker was in maintenance for a whole day again. When it died, nothing was repaired, and no alert fired.

**Cause.** The backup had the record, and each leader starts its time again.

**Fix.** A restore ends every maintenance. From format 8, so does a recovery or any other loss of changes.

**Test.** `SetbackTest.noMaintenanceComesBack`.

**Cost.** A worker that is away during a recovery is repaired, unless it is put in maintenance again.

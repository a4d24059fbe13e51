# Finds that are open, with their causes

Found by the independent model testers named here. None has a fix or a test yet. The README says what to avoid.

| Find | Tester | Cause |
|---|---|---|
| Hung disks make the leader run out of open files | `core7` | Since `49579d9b`: calls to witnesses are unbounded, and last 20 s if the worker answers pings. Each worker needs one shared call |
| A slow start passes for lost changes | `core7` | Since `49579d9b`: `Copies.isKnownToLack` counts a holder that has not reported yet |

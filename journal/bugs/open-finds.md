# Finds that are open, with their causes

Found by the independent model testers named here. None has a fix or a test yet. The README says what to avoid.

| Find | Tester | Cause |
|---|---|---|
| Empty files outlive their job in `/dev/shm` | `runners7` | `RunnerProcess.usesSharedMemory` counts only bytes |
| 40 small jobs start 342 JVMs, and take 93 s for 9 | `runners7` | Since `9592e7a2` a runner serves one job. `26b0d3e3` bounds early starts, but this was not measured after it |
| Hung disks make the leader run out of open files | `core7` | Since `49579d9b`: calls to witnesses are unbounded, and last 20 s if the worker answers pings. Each worker needs one shared call |
| A slow start passes for lost changes | `core7` | Since `49579d9b`: `Copies.isKnownToLack` counts a holder that has not reported yet |

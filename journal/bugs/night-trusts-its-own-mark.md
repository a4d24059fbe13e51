# The night scanned yesterday's cohort, or stuck

An independent tester (a model) found both. After a restore, the night skipped the import that the restore had undone, and exited 0. After a refused scan it never imported again, so mending the source didn't help. By reading, a purge kept a restarted script from joining its scan, and systemd's limit refused the operator's start after three failures.

**Cause.** The script kept a file that said "imported", and the unit limited all starts.

**Fix.** The script [asks the cluster](../night-without-state.md), and the unit counts only one start's tries.

**Tests.** In `NightScriptTest`: `eachNightFollowsTheDeliveriesAndSaysWhatIsNew`, `aRunningScanIsJoinedWhateverHasChangedSince` and `theUnitTriesThreeTimesAtEveryStart`.

**Cost.** One more command a night, and a retry lists the source again.

# `mend-kept` paged for the night, failed, or never ran

Independent testers (models) found the first three, and a design review the next two. The last two came up while fixing them.

| It showed as | Cause | Fix |
|---|---|---|
| A night without an owner that never succeeds again | The job copied the scan's label and deadline | It drops them. The metrics pass over such jobs from earlier releases |
| It failed after a scan with `--fasta` | It dropped the pinned paths. With those back it still failed, since a job without an owner may read nothing | It keeps the pinned paths that still exist, and reads them as the cluster |
| No mending after an election | The leader's notes live for one term | A new leader assumes a loss, if anything is kept |
| One flapping worker prevented all mending | One clock served all workers | Each worker has its own |
| A refused submission was dropped | | It is tried again after the next calm |
| Any revoked share failed a running mending | Its empty owner was checked for rights | It is exempt, from format 8 |
| A thousand small jobs hid the night from it | It read only the latest jobs | It also reads each label's last |

Working out the need from the log, by workers' incarnations, lost: a worker that has been forgotten leaves no trace there.

**Tests.** `MendingTest.aNewLeaderMendsWithTheScansGenomeAndWithoutItsLabel`, `TurnoverTest` and `RightsTest.theClustersOwnMendingHasNoRightToLose`. The refusal and the thousand jobs have none.

**Cost.** One job of low priority for each kept input, half an hour after every election. If the genome was replaced since the scan, the mending still fails, though the next scan could not have used its work.

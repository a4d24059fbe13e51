# Hosts and guests

**Problem.** The manual said both that writers can't read or remove each other's files, and that a folder's owner may do anything in it. A `put` makes missing folders, so the first writer owned them. Independent testers (models) read and purged another site's files that way.

**Options.** None was timed.

| Option | Verdict |
|---|---|
| Folders made in passing belong to the enclosing folder's owner | Leaves folders that are made on purpose or moved in, and all that exist. A writer couldn't remove her own batch |
| Refuse a write into another guest's folder | Refuses the ordinary use of a drop folder |
| Only a host has rights over others' entries | Chosen. It changes no stored owner, so it protects existing folders too |

A guest's right to a tree follows from the owners in its totals, so no check walks one. A snapshot records those owners when it is taken.

**During an upgrade.** Reads use the new rules at once. The log is applied by the old ones until the format is 6, so the leader first tries each command by both, on a copy (`EarlyRights`, through the [rehearsals](rehearsals.md)), and refuses what only the new rules deny. That costs a read of the latest state for each such command, and misses a change that is logged between the trial and the command. A node of the old release protects nothing.

**Checked** by `RightsModelTest`, which compares each verdict and each analyst's files, trash and snapshots with a model of the manual. Its histories have shares, revocations, moves, removals, restores, snapshots and withdrawals, but no groups, `chown` or purges. The model's writer had read the code. `-Droost.rights.seeds=300` runs more histories.

**A guest's folder that moves to the top.** A reading of the code suggested that nothing could be restored into it. Her own removals can: `PrivacyTest.aGuestRestoresHerFilesIntoHerFolderAfterItHasMovedToTheTop`. What others removed from it earlier takes an admin, since the guest lacked the right then, and they lack it now. That is the documented rule, and no data is lost by it.

# What a restore turns back

**Problem.** Each kind of ended right had its own way through a restore, and each way had its own gap. A rotation could not enter a log of format 6. A share was ended again only while the cluster was frozen, so not after a recovery. A worker's list counted only while its index was the higher one, so one new revocation hid all that a late worker knew, and then replaced it. Nothing said what the other sixty tables do.

## Lists that can be compared

`RevocationLists.lost` says what one list has ended and another lacks, whichever came first. The worker keeps the union, and reports it until the leader's list lacks nothing. The leader uses the same function.

Serials only rise, and an ended share has its log index, so both could be compared already. A withdrawal could not: its absence may be a loss or a readmission. From format 8 the list has each analyst's last readmission.

| Option for withdrawals | Verdict |
|---|---|
| Hold back the heartbeat's reply until the repeat is logged | A worker that ran on through a recovery doesn't send its list in its first report |
| Stamp the worker's list with its leader's reign | A worker that returns months later would withdraw somebody who has been readmitted |
| **Record readmissions** | Chosen, and the only one built. It adds a number for each such analyst |

## The format

An older format has no place for a rotation. A remembered one proves that the upgrade was finished, so every node has read that format, and the leader stamps the repeat with it. That raises the format by the rule that all releases have. From format 8 on, workers remember the format itself.
Keeping such serials in the leader's memory was the other option. Every node that checks credentials would have needed them, through every failover.

## The last seconds

A revocation reached the workers with their next heartbeat, and their disks a second later. The leader now sends the list to its three witnesses, and answers once one has synced it. That is one more call for each revocation. If all three fail, it answers anyway, since the log has the change.

## Purges

Workers can't repeat them: [a trial failed](repeating-purges.md). The admin's repeat now marks a path that the backup lacks. It still exits 3. Exit 0 would pass a mistyped path for an erased participant, and also a file that the backup has under an earlier name.
A mark for every absent path, restore or not, would make `rm --purge X || true` block the first import of X.

## Every table

`Setback.of` has a case for each table and no default. `meta resume` prints the steps. Maintenance ends, because its return stops repair without a sign, and its loss only costs copying. Drains stay as in the backup: ending them would send data to machines that are about to be switched off.

## Limits

- Only the last 200 revocations of shares are remembered. Moves and `chown` are not.
- While format 7 is active, a recovery repeats no revoked share, and a purge of an absent path leaves no mark.
- Whoever holds `admin.conf` can derive any analyst's key without the cluster. No check on a server can see that, and the same file may read everything anyway.

# Upgrades, restores and recoveries, checked from outside

A tester who wrote none of Roost tried to lose data by following the changelog and the manual. The nodes were separate processes on one very busy machine,
driven only by the `roost` command, the Java client and signals. No confirmed data was lost, and no read or scan was wrong. One error message is wrong.

## Opening what each release stored

The releases `422ed2b`, `0058348`, `939f4c9` and `88ea96df` stored seven clusters.

| Formats | How it ended | Names | Removals in the trash |
|---|---|---|---|
| 1, 2, 3 and 4, one each | All nodes killed, with a file open and two scans and a streamed job submitted | 836 | 0, 0, 6 and 6 |
| 3 and 4, one each | Stopped | 836 | 6 |
| All four in turn | Stopped | 2,960 | 12 |

They have files from 0 bytes to 4.5 MB in blocks of 128 KiB, odd names, moves, removals, two analysts and a finished scan. The expected names and bytes come from a model outside Roost.
Each was opened by the changelog's steps, including the restore that format 1 needs. Then came these checks:

- Every name, byte and owner, the totals of `du`, and every removal, which was restored by its id.
- A first scan against `roost verify`, and a later scan and a snapshot's scan against the first.
- Closing the cluster, groups, a withdrawal, a quota to the byte, the audit trail, a high priority, `md5sum` and Parquet.
- 300 random moves, removals, restores, purges and replacements of the old names, under five or six snapshots.
- Every byte again after all nodes were killed and a metadata folder was emptied, and again without two workers and the leader.
- From format 2 on, a restore of the backup that the old release had made.

The interrupted jobs failed with "submit it again", and left no output. The open file never appeared.

## Procedures under load

Three clients wrote, replaced, moved, removed, restored, purged, took snapshots, shared, revoked and set quotas, while a fourth scanned without a pause.
Each folder's names, bytes, share and quota had to equal its last acknowledged state. After a restore, they had to equal a state that it had while the backup ran.
Each scan had to give the bytes of an undisturbed, verified one. The build was `00308983`, and `ad576b78` in the fourth row.
The newer build was made as `NextBuild` makes it, with protocol 6, format 6 and other job code.

| Procedure | Faults | Changes | Scans, all right |
|---|---|---|---|
| Upgrade nine nodes, and take all back | In 18 restarts: the leader killed 5 times, another worker 3, all nodes 4, the node's folder emptied 3 | 4,871 | 56 |
| Upgrade, finish, restore a backup from before the finish, and finish again | In 9 restarts: the leader 3, a worker 2, all 3, emptied 1. The leader killed around the finish | 3,460 | 44 |
| Back up, add two workers, drain two, restore and resume; twice | The leader killed 3 times, and all nodes once before the resume | 2,325 | 24 |
| Restore too old a backup, wait past the delete delay, and restore the right one | A drain between the backups | 672 | 20 |
| `meta recover` three times, and `meta replace` | Three current folders; two and an empty one; three old ones. Two others killed after the replacement | 2,829 | 27 |

An early finish was refused, and so was the old build after the finish. A withdrawal and two revocations that were repeated before the resume held after it.
The only unreadable files were those purged after the backup, as the manual says.

## Found

- **`get` can name the wrong file.** If one small file of a tree has no good copy, the error names a sound file that lies before it in the same block. `cat` reads that file. This is open.
- The changelog's step 8, `put --resume` or `import`, copies removed files in again, also those of withdrawn participants. Its step 3 overwrites the owners that it later needs.
  Its step 1 is impossible in `422ed2b`. The steps now say so.
- `meta resume` exits 5 once it knows of a block that was freed since the backup, which is the usual case. The manual now calls that normal.

## Wrong guesses

- A second restore of one backup counted 176 of 187 blocks, where the first had counted 178. That looked like deletion before the resume.
  The fourth row was added to test it, and lost nothing. The likely cause is that holes left by purges are found only when they are read.
- A first try at the finish never ended. The script had killed the leader and not started it again, so the refusal was right. The writes of that run's last nine restarts went unchecked.
- Two clusters seemed to lose a file in the restore of their old backup. The script had not repeated its purges, and `get` named the wrong file.

## Not tried

- A newer build that really stores something else. The stand-in only has higher numbers.
- Losing unsynced writes, cut links, full disks, TLS, S3 or Hadoop during these procedures.
- An old release's scan that was killed after some maps had ended, and old clusters large enough that counting their names takes long.

## On the final code

On `e1b2bf70`, one run opened all seven stored clusters, and all passed.

## From `3ae707c4`

An independent tester (a model) wrote a script that upgrades real processes under load, goes back, upgrades again and finishes. The released command, S3 endpoint and Hadoop jar work throughout.
It found [refused scans](bugs/older-command-scans-refused.md). On `06565e27` no call failed, and 597 files matched after a cold start.

One of its checks still fails. After the finish, a released worker that starts while no metadata node serves does not exit within 30 s. That check asks too much. A released worker was started on a folder of format 6 while the metadata nodes were down. It waited, and exited 2 with `Run a newer Roost` once they served. Its files were unchanged.

The same script ran again at `6f73c380`: an upgrade under load, the way back, a second upgrade and the finish. No call failed, and all 512 files were right. Only that check failed.

At `6d781dfa` the outcome was the same, with 469 files.

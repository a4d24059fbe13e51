# Snapshots

## Problem

A freeze must be one quick log entry at 30 million files, last for months, hold back nothing else, and still yield to a purge for consent. A job's pin does none of the last three.

## Options

Chosen on paper. Only the last was built.

| Design | Verdict |
|---|---|
| A pin | The reaper has one queue, so one pin holds all history. One move widens it to the cluster |
| Pin, and copy the links in the background | Gigabytes of metadata for each snapshot. Bytes would need reference counts, and a purge an index from bytes to names |
| History that is filed under a snapshot and owns its bytes (the earlier plan) | It refused moves out of the source. Expiring a source would copy all its links. Purges by path, shares and quotas would each need a second way to find a folder that has gone |
| **Copy a link on the way down to a change, and keep expired removals in an attic** | Chosen |

## How it works

- **Frozen links.** Every change already descends from a root, to store grants. It now first copies each link for the snapshots that show it, with the folder's totals. No copy means that nothing below has changed.
  The copies are indexed by the entry's identity, so moves need no rule.
- **The attic.** A copy never owns bytes. An expired removal that snapshots show moves to a second hidden folder, where purges, rights and quotas find it as they did in the trash. A sift frees the rest of it, and runs again after a snapshot is deleted.
- **Trails** mark the way to each source, and to what has moved since a snapshot. A purge follows only those, so it needs no walk, and still finds files that were first gathered in another folder.
- A purge marks copies with its log index, so a running job still sees them.

| Question | Answer |
|---|---|
| Who pays for what only a snapshot holds? | Whoever did before. Charging the snapshot's owner lets another's removal push her past her quota, and needs a rule for shared files. The price is that a reader's snapshot can hold the source's owner's space |
| Does a purge go by path or by identity? | It finds originals by path, as in the trash, and takes them out of snapshots by identity. Taking a frozen path alone would exit 0 while a renamed original lived on |
| Snapshots in a source | Left out, so none depends on another |
| Where is the record of what a scan read? | With the output folder's id. As a file it would make two equal scans differ |
| Reuse | Cells are named by address, so a snapshot's first scan plans every file but decodes none that is kept. After a purge it plans every file again |

## Measured

A throwaway driver applied entries to RocksDB on one thread, without Raft, on a shared machine at a load of about 60. One run of each shape, in wall time, so first calls include compiling.

| | 3 million files in one folder | 30 million in folders of 1,500 |
|---|---|---|
| A first snapshot; a second | 11; 1.4 ms | 16; 1.5 ms |
| A plan's walk on 8 threads, twice: the source; the snapshot | 0.62, 0.40; 0.39, 0.38 s | 1.73, 1.70; 2.08, 2.24 s |
| The snapshot's, after 2,000 scattered files were moved and purged | 0.79 s | 3.13 s |
| Purging the folder that those were moved to: its entry; 16 more | 45 ms; 0.2 s | 159 ms; 0.4 s |
| The whole source expires: its entry; the sift, and its longest entry | 6 ms; 4.9 s, 30 ms | 16 ms; 6.3 s, 70 ms |
| Freeing all after the last snapshot, and the longest entry | 6.3 s, 11 ms | 187 s, 312 ms |
| Median µs to save a file three folders down, with 0, 1, 30 and 365 snapshots of it | 47, 51, 103, 233 | 51, 102, 75, 306 |

## What failed

`SnapshotModelTest` found three leaks, and no wrong listing. A purged folder's own link never reached the reaper, so a purged snapshot kept all that it showed. A snapshot inside an expired folder was never deleted while another showed that folder whole. And seed 156 left an empty folder in the attic, which had been sifted before the removal that it stayed for.

## What is left

- A purge by path reads every removal in the attic, at up to 50,000 an entry. Millions of files that were replaced one by one would need an index by path.
- A change reads an id for each snapshot of each folder on its way. Storing the newest id in the link would spare that.
- A snapshot's first scan could start from its source's generation, if inventories' paths were relative to the input.
- When space is short, the trash also gives up removals that snapshots hold, which frees nothing.

# Backup and restore

## The problem

The manual used to say "copy the folder of a stopped node". Reading what a worker does with a manifest showed that putting such a
copy back is dangerous, because the workers have lived on:

1. **Wrong bytes.** The old metadata hands out block ids again. A frame's checksum covers its block and offset, so a leftover frame
   at a reused address passes every check.
2. **Lost files.** A group that has moved since has holders that the old metadata doesn't name. They are told that they have left it,
   and delete the only copies a minute later.
3. **No way back.** Everything written since is garbage at once, before anyone has seen that it was the wrong backup.
4. A job that was running goes on from results whose files may have been freed, and could succeed with output that can't be read.

These came from reading the code. None was seen on a cluster, and the options below were compared on paper.

## Options

| For | Option | Verdict |
|---|---|---|
| 1 | Start new ids from the clock | No other guarantee depends on a clock, and two restores seconds apart could meet |
| 1 | A new cluster id, which a worker adopts after deleting all that the backup lacks | Destructive at once. Restoring a later backup afterwards would meet reused ids again |
| 1 | **Skip a million ids beyond any that a worker has** | Chosen. The gap covers ids that only an absent worker has. It varies up to two million, so that two restores differ. Nine digits allow 500 restores |
| 2 | Each worker claims its groups when it registers, with no end to it | A worker that returns months later with a stale copy could displace a good holder |
| 2, 3 | **Freeze, survey the workers, and let an admin resume** | Chosen. The survey is stateless and can be repeated, and nothing is destroyed before a person has looked |
| 4 | **Cancel running jobs while restoring** | Chosen |

The backup is keys and values rather than a RocksDB checkpoint: any member can stream them from a linearizable snapshot with no
scratch space, and the file doesn't depend on RocksDB's version.

Restoring needed almost no new consensus code. A folder with state and no log is what a member has after a snapshot, and with all
five up the best log already wins. The restored state starts again in term 1 and gets a new group id, so a node that still has a
folder from before stays out and is not overwritten. The id was first drawn when the backup was made, so that restoring on several
nodes agreed. That let two restores pass for each other, so now [each restore draws its own](library-assumptions.md).

## What it can't do

A file that was removed after the backup comes back as a name without bytes. That called for `roost fsck --files`, which was
missing anyway: after three failures an operator could learn how many blocks were lost, but not which files.

# One loop for repair, catch-up and the return of space

These choices were made on paper. `ReconcileTest` and `GroupPlannerTest` hold the faults that they were checked against.

## Repair in place

| Option | Why not |
|---|---|
| Copy to a temporary file and rename it | One flipped bit costs a block's copy and a block's free space. It fails when each holder has a different bad frame, unless it merges them anyway. A crash loses the progress |
| **Write verified frames at their own offsets** | Chosen. An address has one content, so such a write can't spoil anything, and readers verify whatever they meet |

In place has one trap. A start checks only lengths, since verifying 2 TB takes hours, and after a power cut a half-copied file can
have its full length and lack pages. So a marker is synced before the first write, and removed after the last sync. It stays
while the block is open, because a commit may still land in a gap that was not copied.

After a failed sync the page cache shows good frames that the disk may lack. Such a block is fetched whole again. That is
remembered only until the process ends.

## Suspicion is not damage

Reads, reports and the scrubber only name an offset. The group's keeper checks it against a fresh manifest, and verifies from the
start of the live range. So a reader that ran into a deleted file's hole, or gave a wrong offset, can't mark a block as damaged.
The price is reading up to a block to mend one frame.

## A frame that nobody has

Frames are found by walking their lengths, so at first a frame that was lost on all holders hid the rest of its live range from
repair. A live range joins neighbouring files, so one bad spot could leave thousands of sound files short of a copy.

| Option | Why not |
|---|---|
| Extent boundaries in the manifest | One more stored key for each file, and manifests thousands of times larger, for a rare event. I had taken this for the only way |
| Trust the lost frame's length field | It may be what is damaged |
| **Try each offset as a frame's start** | Chosen. The checksum covers the offset, and few offsets hold a plausible length |

Each holder searches its own copy, 256 KiB a call, and the earliest find wins: the next frame may be on one holder only. The block
stays damaged, so its group doesn't swap a holder out until the lost file is removed. A silent holder might yet have the frame.

## Deleting

The delay alone is not enough: a worker could leave a group, rejoin and leave again, and delete on the first sighting. So garbage
must be seen twice at one epoch, the second manifest must have been asked for after the delay, and only what both call garbage
goes. One thread for each group does both deleting and repairing, so they can't race.

## On real processes

Twelve unthrottled workers on a busy shared machine, with a repair delay of 5 s: the head of two 600 MiB files was killed. Both
were back at three copies about 7 s later, all copied within racks. When it returned, it deleted its 1.2 GB, and a removed
file's copies were gone at the next look, 25 s later.

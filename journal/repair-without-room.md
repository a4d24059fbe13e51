# Repair without room for a whole group

**The problem.** A repair moved a whole group, about 80 GB at the real size, to one worker. If none had that much, nothing was copied, not even a last copy, and nothing said why.
[A tester showed it](bugs/repair-waits-beside-trash.md) beside a trash that had the room, and with a group that had shrunk to 1 MiB.

## Where the copies go

| Option | Verdict |
|---|---|
| Split the group | A block's id names its group, and checksums and kept output are bound to the id. Every file in it would change |
| Move smaller groups off a target first | Copies data twice, and fails when the groups are alike in size |
| A new kind of member that holds listed blocks | A new stored format, and a second way to count copies |
| **Let a full joiner stay with its part** | Chosen. Standbys and copies with missing blocks existed, and readers and `fsck` already count block by block. The log needs nothing new |

A part fills its worker, which then takes no writes. So sharing out starts only if the workers' room is enough together, or for last copies.
Manifests give each block's number of copies. Workers fetch the scarcest first, and skip blocks that have three unless the whole group fits: else the last joiner would fill up with fourth copies.
That was not enough. An independent model tester (`parts-copy-the-same-blocks`) killed one of three workers with a part, and the other two filled up with the same blocks: 13 MiB had four copies, and 10 MiB two.
So the leader now deals each block out in the manifest, by the members' room.
Workers report the sizes of the blocks that they lack. An average would have been wrong by a factor of twenty for one full block among twenty small ones.

## When the trash gives way

The first attempt (`372fd17c`) waited three quiet minutes, and took that as proof that no room would return. It was not. Now each kind of returning room is either reported or asked for:

| Room that would return | How it is counted |
|---|---|
| Garbage in its delete delay, as on a worker that has come back | The worker reports its bytes, and reports nothing until it has looked at every group |
| References that no job uses any more; kept output | Reported too |
| The rack's cache | The worker empties it while a repair wants room there |
| A shuffle | The jobs that ran at the first look must end. Later ones don't count, or a busy cluster would never repair |
| An abandoned write | The second look comes after its block has settled |
| A worker that is away | No look until its repair delay is over |

The choice goes by the extents of each removal. It starts from the oldest, stops when the repair is sure to fit, and then puts back each removal that turned out to be spare.
The first attempt took 8 KiB off each file for partial pages. Neighbouring files now count as one hole, so small files count in full. One look provides for all stuck groups.

## What is left

- A shared-out group keeps its dead holder as a standby until some worker can gather it, so that worker's drain waits.
- A part never gives a block back. If a worker returns after the others have made up for it, those blocks have four copies until the group is gathered.
- A group is shared among twelve workers at most. A drain still needs room for a whole group, and says so.
- Writes, or a job that starts between the two looks, can take the room that a purge returns. The next looks then purge more.

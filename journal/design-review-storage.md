# Design review: the storage side

A reading of all main code in `wire`, `throttle`, `client`, `store`, `meta` and `web`, and of the file, node and local-cluster
commands, by a model that wrote none of it. It followed a byte from `put` to `get`, and through repair, a lost disk, a drain, a
rebalance and a restore. It ran no faults and measured nothing.

It found no path that loses, doubles or changes an acknowledged byte, and no deletion without a manifest and its delay. The four
defects all lay where two features meet.

## Defects

| Defect | How it came about | Fix | Test |
|---|---|---|---|
| A task's leftovers could cost a worker a disk | A start deleted `scratch/` with commons-io, and took any failure for a broken disk. A task may leave a folder that is locked, or nested beyond `PATH_MAX`. With one disk the worker never started again | `Trees.delete` unlocks folders. What it still can't delete is moved aside | `DiskSetTest.whatATaskLeftBehindNeverCostsTheDisk` |
| A full cluster still refused writes after workers were added | A writer gives up after four refusals, tries its own rack first, and didn't know which workers were full | The list of peers marks full workers | `WriteTest.aWriteFindsTheFewWorkersThatHaveRoom` |
| `/health` could say `ok` while every write was refused | The page had its own copy of placement's rule, with one free block where placement wants two, and without the second rack | The leader sends placement's own reason | `LivenessTest.watchersHearOf...` |
| Two roles were too wide | Any credential could mark a read as urgent repair, which goes ahead of a disk's queue. A task could ask for the workers' full state, under the leader's lock | They need `node` and `analyst` | `RolesTest` |

The first two tests were seen to fail on the old behaviour. The other two defects were found by reading only. The first test uses
depth, since tests may run as root, to whom no folder is locked.

## Simpler

- `Groups` keeps an entry's bookkeeping; `Registrations` and `Openings` apply those commands, and `Topology` answers who is current.
- `LeaderService` serves writers and workers; `Office` holds the term, and `StatusService` answers operators.
- `FolderClaim` locks and prepares; `FolderIdentity` is the file, and `DiskProbe` the test of a disk.
- Written once now: whether a block is open, how far bytes came (`Distance`), the limits of the block size (two checks said 1g and
  64g) and of the throttles, and deleting a tree.
- Gone: a password check that the page never used, `Suspects.forgive`, an argument that no reader used, and `Manifest.revision`.

commons-io was the obvious way to delete a tree once, and was the first defect's cause. So the one copy is hand-made.
Nearly all that a search for repeated lines lists on this side is the same shape only: protobuf messages, options and fields.

## Left as it is

| What | Why |
|---|---|
| `RoostClient` serves both users and runners | Its methods only delegate, and few are for runners. A split would give them two objects to pass around |
| Nothing in Roost calls `RoostClient.download` | docs/files.md offers it to programs |
| With `tls=off`, anyone with a credential can get between a worker and another node, since a fetch names the holders' addresses | Found by reading, not tried. TLS, the default, binds the proofs to the session. docs/security.md now says so |
| The 6,001st client's connection is closed without a reason | It then tries another node. A proper refusal would end its call at once |
| An unreadable `worker.properties` on one disk stops the whole worker | It can't be told from a newer format, which must not be touched |
| `Roster`, `Topology` and `OpenBlocks` keep a few bytes for each forgotten worker or group | They go at the next election or restart. Strictly, they have no bound |
| Free space is summed over a worker's disks, and open blocks reserve none | A disk that fills breaks a pipeline, and the write goes on elsewhere |
| `get` exits 5, "nothing changed", after saving some local files | Each of them is whole, and the cluster is unchanged |

## A mistake

Renaming `Workers.live` was pushed after building only the modules that it touched, and broke `cli` for about three minutes.

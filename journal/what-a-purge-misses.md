# What a purge still misses

A model that checked the release listed these. A file that is moved out of a share was among them, and [is fixed](bugs/moved-file-stays-readable.md).

## Tried, and undone

Each trial was a small change that ran in the project's tests, not on a cluster.

| Bug | Trial | What happened |
|---|---|---|
| No purge reaches an abandoned write or a losing attempt (S10) | Freeing a file also frees all uncommitted bytes before it in its block | The known bug's test passed. But a neighbour that had written there and not yet saved was refused, with its bytes freed. Nothing tells a slow writer from a gone one but the lease |
| A writer can name another's uncommitted bytes as its stray copy (S11) | The leader logs only the strays that have a receipt | The known bug's test passed. But neither stray in `WriteTest` had one, so [real copies would outlive their purge](bugs/stray-copies-outlive-purge.md) again |
| The same | Sign the range that the head grants | It runs to the block's end, 256 MiB, and the next writer got offset 108. So the proof covers her bytes too |
| A boundary keeps the start of two keys (S15) | Keep only four bytes of a key | The known bug's test passed. But 10,000 keys like `sample00042` gave one partition for 100. Whatever lies between two keys begins with what they share |

Not tried: a record of each session's writer on all three holders, which the first two would need, and dropping every boundary and its kept output at each purge.

## No bug

- **Blocks in `set-aside/`** (S12) may be the only copy of a saved file, so only an operator deletes them.
- **A model** (S12) is a job's output, which its owner purges like any other. It [holds nobody's own values](bugs/model-held-peoples-values.md) from the table.
- **The audit trail keeps its last GiB** (S17). That is its documented bound, and without one any reader could fill the metadata nodes' disks.

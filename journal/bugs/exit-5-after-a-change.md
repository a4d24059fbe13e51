# Exit 5, "nothing changed", after a change

**Found by** an independent model tester (`user6`). The `meta` commands' cases came from looking for the same mistake.

**How it showed.** `scan --plot` exited 5 when the metadata nodes died between the commit and the drawing. A waiting `stream` exited 5 when its analyst was withdrawn, and its job then succeeded.

**Cause.** A command of several steps passed on a later step's code. `meta recover` and `meta replace` sent their changes as if they were reads, for which a lost reply means nothing.

**Fix.** Once a job is submitted, an error of the wait is `OUTCOME_UNKNOWN`. A failed drawing exits 1 and says that the output is saved. The two `meta` commands use `MetaClient.change`.
`drain`, `rm --purge`, and `put` and `get` of a tree already did this. A `meta resume` that is refused still exits 5: it has done only what `--check` does, which finds blocks and frees nothing.

**Tests.** `NothingChangedTest`, `ScanDrawingTest`.

**Cost.** None.

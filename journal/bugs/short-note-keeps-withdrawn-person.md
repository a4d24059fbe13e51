# A short note after an id kept a withdrawn person in the scan

Found by an independent tester (a model): `short-note-keeps-withdrawn-person`.

**How it showed.** `K1000132_out` in `--remove` gave a warning and exit 0, and the person was used. So did an id in other capitals, or without its leading zeros.

**Cause.** A word was cut only before a date or five letters, to spare replicates such as `P22_dup`.

**Fix.** [A line that resembles a sample is refused](../who-is-who.md#lines-that-name-nobody), unless a genotype file has a sample of that name.

**Cost.** A stale line for a replicate must be taken out of the list.

**Tests.** `ListedSamplesTest`, `WhoIsWhoTest`.

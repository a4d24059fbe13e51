# A plan for a catalogue of kept output

None of this is built. Each job still rediscovers what is kept, and what a home holds grows with the maps.

## One manifest for each source

What exists to build on: every batch has a *serial*, rising at its source and saved with it. Pulls, by name too, are served in serial order, and `Followers` knows a home only by its next serial.
Before a serial is logged, bind it to a random log id in `SavedShuffle`, and save its high-water mark: today it restarts from the highest saved batch, so it can come again after a crash (rule 13).

1. Manifest = (log id, last serial, exceptions, digest). Exceptions are the outputs that don't count (lost attempts) and the cells that are purged or tombstoned. Digest = the sum of the counting cells' digests.
2. The scheduler tells each source only which of its own outputs count (it already sends `keep`), and sends homes one line for each source: name, manifest hash. That is 2,000 lines in place of 48,000, amended by source.
3. A lot's receipt is (log id, next serial, purge version) for each source. It is ready when each receipt reaches the manifest's last serial. `Selection` becomes "all but the exceptions"; origins need the source's log id and a serial to be cut off at a generation. Ends and claims go.
4. A generation logs the manifests' hashes. The change feed routes tombstones to the source that has the cell. Subsets of a generation's files are the hard case: filter by file id (`Origin.major/minor`) at the home.
5. A death: homes that have the dead source's manifest whole keep it, and the scheduler logs an equivalence, "these reruns, with equal digests, stand for it", so only new homes fetch. That is the only per-map list, of about 24 maps. A mirror is the dead log under its own id.

I did not build this: until Adoption goes, only maps on other workers know which of a source's cells count, so it would have been a second mechanism beside claims.

## The scheduler's side

- Catalogue: log with each generation the weighted key sample (PartCutter needs only that, the spec and PieceCost), the maps' counters and the gatherer's file. A follow-up is then check -> pieces -> join -> finish. The draw must stay a function of each cell and the key share, or Parquet's bytes differ from --no-reuse; store each key's random number so that a smaller share is a filter. A denser sample for ranges would give a 30 kb region more than the ~4 pieces that it gets at the real size.
- Splitting a crowded partition needs homes that own a key range of a partition. Layout.Read already has that shape.
- Stages: Stage.setTasks and Parts are the first tasks made at run time; Phase is the limit (results are keyed by phase and task). Key them by stage number. Pieces' NOTES and FILES rows use 1000 and 1001 there.
- Priorities: pieces are a cheap unit to pre-empt; kill the youngest. On the phenome night that loses seconds, where waiting takes up to minutes.
- F2 at the phenome's size: several threads in a piece (multi-slot tasks), which keeps tasks, notes and extents as they are. Let joins add up their part's notes: the finisher reads 1.6 GB alone.
- scheduler/core: package-info now names its eight parts. Real packages need Worker <-> Attempt <-> Stage <-> Job untangled first; do it with stages.

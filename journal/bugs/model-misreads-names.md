# Some spellings of ids and contigs undid a model

Found by an independent tester (a model). The tests are in `ModelNamesTest`.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `siblings-numbered-in-their-family-stay-inflated` | Folds hashed the IID alone, and 3, 4 and 5 share a fold | A repeated IID is hashed as FID_IID | `fitsPairsNumbered...` |
| `loco-misreads-the-names-in-its-own-model` | Only `--model` undid the fit's escapes | Both do | The same |
| `new-fid-column-loses-the-model` | `0_S1` was not `S1_S1`, so everyone was new | A filler FID fits any, once exact names have their rows | `aColumnOfFillerFids...` |
| `refseq-contigs-lose-their-hits` | `NC_000001.11` got the prediction that leaves nothing out | Known other names of 1 to 22 are refused | `refusesAFittedContig...` |

`--loco` also tried each name as an IID first. It now does so only if most names are IIDs. That lead has no test.

**Cost.** Cohorts with repeated IIDs get other folds, and should be fitted again. The list of contigs' names can't know a private one, and a set's own CHROM is not checked.

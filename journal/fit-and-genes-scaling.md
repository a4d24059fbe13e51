# From three workers to twelve: the fit and the gene tests

**Problem.** The target is 90% efficiency. Small jobs of `bench/scaling` gave 48% for the fit, and 31% for 300 genes. It now prints each phase of each stage from the job's timeline.

All runs here shared 32 cores with a load of 70 to 200. So they show the shapes of the phases, and **no efficiency after the changes was measured.** Workers had two cores each, and 1 GiB for the fit or 1.4 for the genes.

## The fit

20,000 samples, 110,000 variants and 50 phenotypes, before the changes. Seconds, in two warm runs:

| | 3 workers | 12 workers |
|---|---|---|
| The command's start and end | 1.0, 1.0 | 1.0, 1.1 |
| Choosing variants | 3.4, 3.2 | 2.2, 2.0 |
| Level 0 | 33.6, 33.0 | 10.2, 10.7 |
| Level 1 | 9.1, 9.6 | 4.0, 4.6 |
| The finisher | 0.1, 0.1 | 0.6, 0.5 |
| In all, which is 62 to 65% | 47.3, 46.9 | 18.1, 19.0 |
| CPU | 196, 188 | 235, 225 |

| Cause | What was done |
|---|---|
| Maps were cut by bytes, and a block went to the map with its middle. So 110 blocks made 109 maps, and the longest took twice the mean. With more cores than blocks, that doubles level 0 | Each block has its own map, the largest first. In a smaller fit the longest then took 1.3 to 1.6 times the mean. Such maps don't run beside their calls, but a block's calls are only as large as its output for 12 phenotypes |
| The finisher read each part's variants in turn, in small reads from other workers | It reads them side by side, and in large reads. Not timed on twelve |
| 50 phenotypes take three rounds on 24 cores, for work that would fill 2.1 | Nothing. The specification keeps a phenotype in one task |
| A first run costs 17 s of CPU more for each worker, decoding included | Lower thresholds for compiling the fit's kernels, as the scan's have, gained nothing: 40 and 40 s of runners' CPU against 38 and 40. Not kept |

About 2 s don't shrink with the workers. For 90%, a fit must thus take at least a minute on three workers, and have phenotypes that fill the cores evenly.

### On an idle machine

`bench/scaling fit` with 24,000 samples, 110,000 variants and 96 phenotypes, on 32 cores. Seconds:

| | `117c0e37` | With level 0 on idle cores |
|---|---|---|
| 3 workers, the first job | 110 | Not run |
| 12 workers, the first job | 57, 47 | 46, 43 |
| 12 workers, the next | 33.5, 27.8 | 32.6, 29.0 |

My time limit cut the warm run on three workers off, so **the efficiency is still not measured,** but for first jobs: 48 to 59%. On twelve, the warm job keeps 85% of the slots busy, which bounds it.
The command and the finisher take 1.8 s, and 110 blocks take five rounds for the work of 4.6. Workers of two cores gain nothing from lending them to a block.
That is for a fit with fewer blocks than cores, as the real one is on 600 workers, and its gain there was not measured. On 20 machines, two blocks of 1,000 phenotypes had taken two minutes on one core each.

By arithmetic from the slice's profile, the real fit takes about 20 minutes there. Every worker still scales every phenotype, for 30 s, and one sums them all at the end. Most of the rest is level 1, whose columns take 5 GB of a disk for each phenotype, and are read a dozen times if the page cache loses them.

## Gene tests

100,000 samples, 1,500 genes and 200 phenotypes, warm, on twelve workers. All gave the same bytes.

| Reduces | Seconds in all | Slots busy while sets are tested | CPU outside the runners |
|---|---|---|---|
| 1,500, as was the default | 78.5 | 98% | 211 s |
| **360, about the default now** | 74.7 | 96% | 141 s |
| 96 | 73.6 | 88% | 125 s |

Each reduce writes a file for each phenotype, and the leader logs them all. So a reduce is now longer the more files it has.

**My wrong guess** was uneven genes. Idle workers take reduces from busy ones, and that evens them out. The fixed part is the check, which reads the table and the three files in 2.3 to 2.8 s, and about 2 s for the command and the stages' ends.
The first stage's reduces take another 3.3 to 4.5 s, and keep only 70% of the slots busy. By arithmetic that is 93% for this job, if no core is slower among 24 busy ones than among 6.

In twelve seconds of one runner's profile, 84% went to Firth's fit on all samples, the fallback for a burden's BETA. The likely cause is the diseases with only a few hundred cases. It costs no efficiency, but it is where to look for speed.

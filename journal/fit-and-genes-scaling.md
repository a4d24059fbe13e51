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

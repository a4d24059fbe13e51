# Ancestry is no kinship

**The problem.** The fit measures [how much of an effect relatives' predictions take](shrunk-effects.md) by how well a block predicts probes from another contig. Ancestry lets it do that too, and [BETA of strangers was multiplied](bugs/ancestry-passed-for-kinship.md).

**The design.** Each machine takes 1,000 of the model's variants from all over the genome, and finds the 32 leading axes of their correlations. The probes are regressed on those that are a population's.

| Which axes | Result |
|---|---|
| The ten leading ones, as in the prototype | Not built. In numpy they took kinship too, among 50 families, and left 0.85 of BETA. Twenty populations need more |
| Those twice as large as the last one found | Built first. 25 families of 16 among strangers stood out, and their factor fell from over 1.35 to 1.17 |
| **Those 20 times a stranger's variance beyond chance** | Chosen. Sixteen siblings have 8.5, and a population's axis grows with the cohort |

Both halves of the genome must show an axis, or [linkage passes for one](bugs/linkage-passed-for-kinship.md).

An axis that is missed adds at most about 20 / n to the measured share, which matters only in cohorts of a thousand or so. The axes come from the variants' products, which are counts of bits, so the calls are read once and not five times.

**Results.** 4,000 people, a fit with age alone, and BETA over that of the scan without a model. The old figures are of one seed, and the new ones of four.

| People | Before | After |
|---|---|---|
| Strangers of 2 ancestries | 1.15 | 0.99 to 1.01 |
| Strangers of 20 | 1.28 | 0.99 to 1.02 |
| Sibships of 8, of 2 ancestries | 1.14 | 1.04 to 1.06 |

**Cost.** At 500,000 samples with four axes, 4 to 5 core-seconds on each machine, and one more block of calls is read. Each axis holds eight bytes a sample.

**What is left.** A stored model keeps its factor. A family of more than about 40 siblings would pass for a population.

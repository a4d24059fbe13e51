# What the scan's maps emit, and how records are joined

This replaces the design in [scan-shuffle.md](scan-shuffle.md), whose values held sums over the table's rows.

## Problem
A later night should read only what the first one kept, so a map's output may depend on nothing but its file. And the old key, which held the alleles, sent
records that are one variant to different rows: `CAG>TAG` and `C>T`, a PLINK export with REF and ALT swapped, and a batch with ALT `.`.

## The key is the position
| Option | |
|---|---|
| Position and alleles, with a reducer that looks ahead | A range boundary may fall between two keys of one position |
| Position and the two alleles in sorted order | Joins swaps, but not ALT `.`, which counts for any ALT |
| Position alone | Chosen. A reducer holds one position's values, and a repeat's genotypes are dropped as they come, for files with all unplaced variants at POS 0 |

A provisional record with several ALTs can't be turned round from its own genotypes: two less the copies of one ALT would count the other ALTs as REF. Its value also holds the copies of any ALT.

## Samples
A value names its file's header by a digest, and the gatherer reads one header for each digest. Before, each map sent the ids that the table lacked,
by arithmetic 68 GB at 15,000 maps with 500,000 samples a file. The digest was first in each value, and is now the split's label.

| Shape, 270 to 390 MB, with the digest in the value | Bytes a value | Of the stored bytes: plain, bgzip GT:DP:GQ, bgzip GT |
|---|---|---|
| `night` | 92 to 100 | 2.4%, 4.2%, 48% |
| `genomes` | 44 to 47 | 1.3%, 2.2%, 45% |
| `regions` | 10,100 to 10,700 | 0.5%, 0.9%, 31% |

With the engine's framing, `genomes` shuffled 6.1% of its stored bytes and `regions` 3.7%. The 2% of calls that are missing are about half of a `genomes` value.
An rs number is a varint, and a single-base REF and ALT share one byte with the flags.

To find a sample in two files, the old reducer marked every sample of a variant whenever some lists overlapped and the variant's lists differed from the last one's.
That is each variant, where batches list only their own sites and have a second header for X. Now samples are sorted once into classes by the lists that hold them, and a variant marks classes.

## Bad files
A map posts a bad file in place of throwing. Equal notices are merged, so five empty files were one until the notice held the file's id.
A map knows a line's number only within its split. If each bad split counted the lines before it, a file with a fault on every line would be read quadratically. So the gatherer counts, for each file's first fault.
It reads 2 GiB at most, which is ten seconds of a disk.

## The reducer's own cost
Joining and checking took 4.3% of a one-phenotype reduce of `genomes`, by samples of a profile on a busy machine; the rest is sums. The largest part was the `HashMap` from digests to lists,
whose nodes the sums had pushed out of the cache. An open table, and not decoding a value that starts like the one before, brought it to 3.0% together. Two small objects a record remain, and removing them could gain 1% at most.

Matching 500,000 ids with the table took 0.5 to 0.8 s on one thread of that machine, and 0.3 to 0.5 s on two. Every reducer waits for it.

## The rules for joining records

| Input | Result |
|---|---|
| `chr1`, `Chr1`, `01`; 23, 25, XY, `0X`; 24; M, 26 | Printed as 1; X; Y; MT. Other contigs are kept as written |
| POS 0, which PLINK gives to unplaced probes | Records with different IDs are different variants. Those with the same alleles are sorted by ID |
| Padded alleles | Bases that REF and ALT both end with are cut, then those that both start with, leaving one in each. So `CAG>TAG` is `C>T`, and `CAG>CTG` is `A>T` one position on. Alleles are not left-aligned |
| Symbolic alleles | Different variants if their ends differ. The end is END, or else POS plus the size of SVLEN. Among several ALTs, END is only the furthest one's, so SVLEN comes first. Insertions also differ by SVLEN, or else INSLEN, and end where REF does unless their own END says otherwise. Any allele differs by INSLEN, by its repeats' unit (RUS, or else RUL) and by their size (RUC, or else RB, or else a `<CNV>`'s CN) |
| ALT `.` | Its `0/0` calls count for every variant which its batch doesn't list, and which has that POS and REF as written or in shortest form, or, without `PR`, that POS and the start of that REF. A record that `--pass-only` leaves out still lists its variant. Where a file has it twice, a `0/0` in either counts. It has its own row only where there is no such variant. A call of allele 1 is left out, and counted |
| `PR` in INFO | REF and ALT may be swapped |
| Any other disagreement on the REF base | The rows stay apart, and the position is counted. `N` agrees with any base |
| A variant absent from a batch | That batch's samples are missing, not `0/0`. The variant is counted |
| A variant repeated within a file | One row, with OBS_CT 0, and counted |

### Provisional REF alleles

PLINK often makes the commoner allele REF, and then marks the record with `PR`. The scan lets the batches without `PR` say which allele is the true REF.
It counts the records that it turns round, and the indels that it leaves out. To avoid all of this, give PLINK 2 the true REF alleles with `--ref-allele`, and write VCF or `.pgen`.

| Record with `PR` | Other batches | Result |
|---|---|---|
| `G>A` | `A>G` or `A .` without `PR`, and no `G>A` without it | Turned round, to `A>G` |
| `G>A` | Only `A>G` with `PR` | Joined. The bytewise smaller allele is REF |
| `G .`, as PLINK writes a site with one allele | `A>G` without `PR` | Its `0/0` calls are `1/1` there, and `0/0` at `A>T`. This is done for no indel |
| `C>CA` | Either `C>CA` or `CA>C` without `PR` | Joined to that match, turned round if need be. It is not turned if its own batch lists both |
| `C>CA` | Both directions: without `PR`, or in one batch | Left out, since it may be either. Its batch's samples are missing there |
| `C>CA` with an ID | The records that it would join have another ID of the same kind: both are rsIDs, or neither is | The same |
| `C>CA` | No match without `PR` | It keeps its direction, and takes no calls from records with ALT `.`. If another batch has `CA>C` with `PR`, each gets a row, and the pair is counted |

A record that `--pass-only` leaves out turns no other round, but still shows that its variant exists.
A batch's ALT `.` is not taken as `0/0` where a `PR` record of the same batch may hold the variant's ALT.

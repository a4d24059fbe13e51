# Joined genotypes

**Problem.** Principal components, kinship and LD need all batches in one file, and only the scan knows how to join them. But its reducers match every sample against a table of phenotypes, and a job writes parts, where plink2 wants one set with fixed names.

## Decisions

| Question | Choice | Other options |
|---|---|---|
| Who the samples are | A first stage makes a table of everyone in the gathered headers. The later stages read it as a scan reads its own, so `--keep`, the overlaps of batches and the sexes need no new code | Asking the user for a table; a second way of matching |
| One set of files | One part in pieces. The log joins pieces by path, so all write `genotypes.pgen`, and nothing is copied | A last task that copies the parts: one core and one disk for the whole result |
| The header's count of variants, its flags and contigs | A stage that counts first. Without filters it decodes no call | PGEN's form with a separate index, which the scan itself doesn't read |
| The records of a `.pgen` | One width, which needs no index | Lists for rare variants would be far smaller, but the counting stage would have to encode every record to learn its length |

## Costs

One run each, on four cores of a busy machine with three workers. The input is a `.bed` of 20,000 samples and 100,000 variants, of all frequencies.

| What | Seconds | Runners' CPU |
|---|---|---|
| 300 variants, as the first job | 8.0 | 16.6 s, nearly all decoding |
| The same from what is kept | 1.3, 1.2 | 1.2, 0.8 s |
| All as PGEN | 14.0 | 40 s, or 20 ns a call |
| 20,000 variants as VCF, at bgzip's level 6 | 15.2 | 49 s, for 119 MiB |
| The same at level 2, and with a table from dosage to call | 7.9 | 24 s, for 144 MiB |

**Wrong guess:** that the branch from dosage to call was PGEN's cost. With the table it took 38.6 s. Each variant went from bits to a list of carriers, and then to units for each slot.

Now the bits go straight to units, and four calls are packed at once. By `bench/tools genotypes` on three cores, all as PGEN takes 8.8 to 9.9 s. A profile has 2 to 3 ns a call for joining and packing, cold runs included, so the job is now probably most of all the saving of three copies of 500 MB. The VCF takes 7.6 s, where plink2 takes 12. Of its 27 ns a call, 20 are deflate's.

**A trap.** PLINK 2.00a3.5 aborts in `--export vcf` if a `.pvar` declares and uses `PR`. It keeps that flag only in the `.pgen`, and so does Roost now.

Nothing was run at 500,000 samples.

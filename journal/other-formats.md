# Reading BCF, BGEN, `.bed` and `.pgen`

**Problem.** Biobanks keep genotypes in these. Each must give VCF's rows, be split with no index, be kept for later nights, and be decoded within 1.5 times its decompression, or at 200 MB/s a core.

## Decisions

| Question | Chosen | Other options |
|---|---|---|
| Library or own parser | Own parsers, over libdeflate and zstd | htsjdk and PLINK's pgenlib. Neither was built in or timed: a reader has to start in the middle of a stored file, and to fill bit sets without an object for each call |
| One set of rules | Each reader spells a record's first eight columns as VCF text, for `RecordRules` | A structure of fields would save some 100 ns a record, and need the rules for alleles, FILTER and INFO twice |
| BCF's unusual records | Spelled whole as VCF: those with FT, LEN, HDS or GP alone, or dosages that are haploid or of several ALTs | A second implementation of every rule. They run slower than VCF, and were not timed |
| Splitting BCF and BGEN | A split searches for bytes that parse as a record, and checks that the next split's search ends where its own last record does | Trusting the search would skip a record whose header is damaged. Walking the lengths from the top costs each split a seek for every earlier record |
| A BGEN cut between two variants | Splits post their counts, and the gatherer compares the sum with the header | Nothing else shows it |
| Finding a variant's line | Each machine counts a `.bim`'s or `.pvar`'s lines once, by MiB | Holding them is unbounded. Counting in each task would read more than its genotypes; a `.pvar.zst` still costs that |
| Side files and reuse | A cell's identity includes a digest of its side files' addresses, looked up in the job's pinned tree | Putting them in the kept form would discard all batches for one new `.fam` |

The digest also holds the format. Without it, the error for a BCF that was named `.vcf` would be kept, and would outlive the renaming.

The PGEN specification gives a sample's number one byte up to 256 samples. PLINK's files of 256 samples have two, and the reader follows them; the test files have that size.

## Speed

`DecodeBench` on `format_files.py`'s cohorts: one thread's CPU time from stored bytes to coded values, the median of seven passes, with AVX-512. The machine was overloaded, and repeats differ by a fifth.
GB/s counts decompressed bytes, and the factor is over decompressing alone.

| File | 200,000 samples × 200 variants | 2,000 × 20,000 | With dosages as doubles |
|---|---|---|---|
| BCF, GT | 1.42 GB/s | 1.54, 1.45× | |
| BCF, GT and DS | 1.04, 1.58× | 1.01, 1.58× | 1.71×; 1.58× |
| BGEN, zlib, 8 bits | 0.74, 2.11× | 0.48, 1.46× | 3.11×; 2.05× |
| The same, common allele second | 0.71, 2.36× | 0.48, 1.38× | 4.91×; 2.45× |
| BGEN, zstd, 16 bits | 0.81, 1.85× | 0.98, 1.34× | 2.96×; 1.90× |
| `.bed` | 0.66 | 0.61 | |
| `.pgen`, dosages | 0.39 | 0.31 | |
| `.pgen`, calls | 0.16 | 0.11 | |

The baseline for the wide BCF of GT is void, since it reads the file as lines, and that one has none. Counted in stored bytes, BCF and BGEN run at 70 to 130 MB/s.
So wide BGEN and BCF with dosages miss the factor, and a `.pgen` of calls misses 200 MB/s: its 3 MB hold 40 million calls, which pass through dense bit sets.

- **Dosages as 16-bit units** in place of doubles gave the gain over the last column. What remains in wide BGEN is mostly gathering the carriers' dosages one by one, then the search at each split, and the header's 200,000 ids.
- **Keeping the rarer allele's dosages** where the second allele is the common one cut the kept bytes from 424 to 133 KB a variant. It gained no time in the map: 2.44× before, 2.27× after.
- **Passing floats through an array** and not as vectors took BCF with dosages from 1.79× to 1.57× on the narrow file, and changed nothing for BGEN.
- **VCF**, alternating with the release three times: BGZF calls took 1.21 to 1.25 times their inflating, against 1.15 to 1.23. Plain calls ran at 4.3 to 5.2 GB/s against 4.3 to 6.7, and plain dosages at 1.03 to 1.26 against 1.10 to 1.27.
  The noise is too large to show or rule out a loss of a tenth.

## A second pass

The wide files again, old and new alternating three times, on a machine that was three times overloaded. The kept bytes are the same.

| File | Before | After |
|---|---|---|
| BCF, GT and DS | 1.56, 1.67, 1.59× | 1.32, 1.38, 1.24× |
| BGEN, zlib, 8 bits | 2.50, 2.31, 2.40× | 1.72, 1.67, 1.77×; 1.48× over five times the variants |
| BGEN, zstd, 16 bits | 1.85, 2.09, 2.33× | 1.47, 1.42, 1.56× |
| `.pgen`, dosages | 0.30, 0.27, 0.30 GB/s | 0.43, 0.38, 0.37 |
| `.pgen`, calls | 0.14, 0.15, 0.14; after a longer warm-up 0.16, 0.19, 0.19 | 0.17, 0.16, 0.22; 0.22, 0.26, 0.18 |

So BCF meets the target. BGEN is at it once a file has enough variants to outweigh its 200,000 ids, and a `.pgen` of calls meets it in half the runs. With AVX2 alone, zlib went from 2.41× to 1.89×.

The changes were timed together. These are their shares of the profile of the BGEN with zlib, in which decompressing alone has about 27:

| Change | Before | After |
|---|---|---|
| A sieve before each split's search for a record | 8.2 | 1 to 2 |
| Gathering the carriers' dosages with a vector `compress` of 32-bit lanes, which AVX2 can do too | 6.1 | 4.5 |
| Dividing by the step as vectors of 16 bits, and packing four with one `pext` | 3.5 | 2.3 |
| Ploidies as vectors | 4.8 | 2.8 |

A `.pgen` gained by reading runs of one-byte gaps together, and by listing a set's members in a way that suits their number. Its vector code cost a new JVM about 0.15 s more, so small cohorts don't use it.
Half of its time is still Rice's code, which takes the gaps one by one. Not tried: packing their low bits four at a time, and coding a `.pgen`'s sparse lists straight into pieces.

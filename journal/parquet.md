# Results as Parquet

**Problem.** The phenome night has 2.3 × 10¹¹ rows. As text that is 85 bytes a row, in a file for each phenotype and reduce, and one variant across all phenotypes takes a full read.
The targets are 24 bytes a row, a number of files that doesn't grow with the phenotypes, and that lookup in a second.

## Layout

Rows go by variant and then phenotype, so a variant lies in one row group, and its seven columns cost almost nothing. The kernel tests a block of variants against one panel
after another, so `ParquetOutput` holds a block's rows and sorts them. The block's size follows the memory, and leaves no trace in the bytes.

A reduce is cut into pieces, and each piece writes a whole Parquet file. The part is those files end to end, with one more footer that lists all their row groups.
My first plan was to pass each piece's description of its groups through the scheduler. By arithmetic that is 1.5 GB on the phenome night, so the last step reads the pieces' own footers.
Page indexes hold absolute positions outside the footer, so they are dropped.

A group ends where the human contig changes. Otherwise its least and greatest CHROM, as text, bound nothing.

## The library

parquet-java doesn't load without Hadoop's classes, so it comes through parquet-floor, which has stand-ins for them. Jobs' jars don't see those.
Two traps concern same bytes, both guarded by reasoning and not seen to fail: the library lists encodings in hash order, and its default factory of value writers is shared between settings.

## Bytes

`ShortDoubles` rounds each number to the text's six digits and then to 20 bits, so Parquet prints back as exactly the text. That makes the text an oracle for everything.
Bytes a row, by pyarrow with zstd on the same values. *Real* is a scan of 100 mixed phenotypes of 5,000 samples. *Harsh* is made up: 1,000 phenotypes, each with its own number of
samples from 230,000 to 490,000, and no variant below 20 copies.

| BETA | Real | Harsh |
|---|---|---|
| Short doubles, BYTE_STREAM_SPLIT | 2.75 | 3.22 |
| Short doubles, plain, level 1; level 3; level 17 | 3.22; 3.23; 2.98 | 3.68; 3.84; 3.66 |
| Floats, plain | 3.14 | 3.65 |
| Short doubles, dictionary | 3.59 | 4.89 |

BYTE_STREAM_SPLIT gave whole rows of 16.9 and 23.9 bytes, and I committed it, having checked pandas and DuckDB. **Spark 3.5.10 and 4.1.2 both refuse that encoding.**
So pages are plain, at level 1, which gives 26.4 on the harsh rows. A test now names the encodings that may be used. Floats would save 1 or 2% and lose the range.

## Reading

A lookup bisects the parts by their first row groups, and parses only 8 KiB of each footer that it passes. A real part's footer is about 750 KB.
A cold JVM is most of the time: Parquet loads 1,200 classes, Jackson's among them. So `results` and `export` have a start-up cache of their own, which other commands don't pay for.

The first reader took 38 s of CPU for 386,000 rows. Sixteen threads ran the same loop in code with profiling, since Roost's thresholds put the optimising compiler off.
Java's usual thresholds, with that cache and the parallel collector, made it 13 s; I didn't time the three apart. On 5.2 million rows it is about 10 µs a row, with a flat profile.
An export of a whole phenome night should be a job, not a command.

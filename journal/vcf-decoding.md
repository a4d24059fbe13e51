# Decoding VCF: dosages, long lines and bgzip

## Problem
With several disks a worker's first night is bound by decoding. bgzip took 1.8 to 2.5 times as long as inflating alone, and dosages parsed at 0.17 GB/s.
The aims are 1.5 times and 0.5 GB/s. A line of 327 MB was refused, and files that hold all samples have lines as long as a split.

Figures are one thread's CPU time from files in memory to keys and values, in splits of 4 MiB, on an idle EPYC virtual machine with AVX2. Each is the range of three JVMs' medians.
"Inflating" includes the CRC and finding each chunk's last newline, which on `regions` is a pass over all the text and so flatters its ratios.

## Dosages
| GB/s | `GT:DS` | `HDS` | `GT:GP` | `GT:DS:HDS:GP` |
|---|---|---|---|---|
| DS read from one `long` with no branch, HDS and GP by the general parser | 0.32 to 0.40 | 0.05 to 0.09 | 0.18 to 0.22 | 1.00 to 1.06 |
| All three with a sample in each lane of a vector, and bits packed in a register | 0.52 to 0.53 | 0.34 to 0.42 | 0.81 to 0.85 | 1.14 to 1.20 |

Reading HDS and GP from one `long` as well gave 0.17 and 0.48 on a busy machine, where the vectors then gave 0.58 and 1.12. I had expected the scalar form to be enough: it is some 35 operations, but a `GT:DS` field is only 7 bytes.

### Half the operations
These are other files, from `dosage_vcf.py`, so the first row repeats the code above. Each row adds one change. Six JVMs each, eight running at once on 32 cores.

| GB/s | `HDS` | `GT:DS` | `GT:GP` |
|---|---|---|---|
| Before | 0.44 to 0.48 | 0.60 to 0.73 | 0.70 to 0.72, of three |
| A vector finds the carriers, and only theirs are rounded | 0.49 to 0.50 | 0.67 to 0.78 | |
| About 30 operations a vector of numbers, from 55 | 0.58 to 0.62 | 0.82 to 0.89, and once 0.52 | 0.90 to 0.95 |

An exclusive or with `0.000000` checks the point and the digits in one step. A multiplier for each lane passes over the point, so no byte is moved. Ranges are checked once for a list.
A noisier sitting, with the masks of equality below, gave 0.49, 0.56 and 0.58 for `HDS`, 0.79 to 0.84 for `GT:DS`, and 2.7 to 4.4 for plain calls.

**The roofline.** An `HDS` field has 6 bytes and two numbers. With four lanes that is some 20 vector operations, and 25 scalar ones to find, fetch and pack it: about 4 ns, or 1.5 GB/s. It takes 10 ns.

## Calls
| Times inflating, on `night` / `genomes` / `regions` | bgzip GT:DP:GQ | bgzip GT |
|---|---|---|
| Maps no longer add sums | 1.57 to 1.76 / 1.59 to 1.63 / 1.46 to 1.48 | 1.76 to 1.84 / 1.61 to 1.68 / 1.34 to 1.35 |
| Three masks a vector in place of four, and Rice's code packed in registers | 1.62 to 1.80 / 1.57 to 1.63 / 1.44 to 1.49 | 1.71 to 1.93 / 1.57 to 1.64 / 1.30 to 1.33 |
| Tabs found 64 bytes a step and heads copied afterwards, with calls transposed | 1.38 to 1.44 / 1.30 to 1.35 / 1.25 to 1.28 | 1.84 to 1.89 / 1.59 to 1.71 / 1.33 to 1.36 |

The search for tabs takes eight fields a step, and 32 bytes hold three, so with AVX2 most of its work was thrown away. It also brought `GT:DS` to 0.54 to 0.57 GB/s.

Transposing four vectors of calls into one for each of a call's bytes should, by my count of operations, have cut the decoder to a third. GT alone, where nothing else changed, was no faster, so I took it out. The code without it was not timed again.
The second row gained nothing that can be told from noise either. Its packing stays because dosages share it.

### bgzip GT
Each row adds one change, and the coded bytes stay the same. Medians and ranges, of 6 JVMs in the first sitting and 12 in two later ones.

| Times inflating | `night` | `genomes` |
|---|---|---|
| Before | 1.81 (1.79 to 1.89) | 1.63 (1.62 to 1.68) |
| Both halves of Rice's code in one pass, with nothing cleared | 1.68 (1.67 to 1.74) | 1.59 (1.58 to 1.62) |
| Two masks a vector and one test a word; the last call on the fast path; a table for the bases | 1.62 (1.59 to 1.66) | 1.56 (1.53 to 1.63) |
| The same, in the later sittings | 1.61 (1.54 to 1.82) | 1.56 (1.48 to 1.64) |
| One flat loop over the line, whose masks are stored as bytes | 1.62 (1.58 to 1.66) | 1.51 (1.44 to 1.61) |

Plain `genomes` went from 3.5 to 3.8 GB/s to 4.5 to 4.7, and GT:DP:GQ on `night` from 1.38 to 1.41 times inflating to 1.31 to 1.34. Those, `regions` and the dosages were timed before the last row.

| Tried and left out | Result |
|---|---|
| Four gaps a step, joined in registers | `night` 1.63 to 1.69 against 1.58 to 1.61, and one 1.46 |
| Inflating one block at a time, so that its text stays in the core's cache | `genomes` 1.49 to 1.58 against 1.44 to 1.60 |
| Masks of equality, in the loop for each word | A fifth less in a loop by itself, but `genomes` 1.49 to 1.75 |
| Assuming one kind of phase for a line | 0.02 ns a call less in a loop by itself, and it needs a second path |
| A stride to suit a set's density; no packing where nobody has two copies | No gain that a busy machine could show |

**The roofline.** In nanoseconds a call:

| | Inflating | The aim allows | Parsing | Coding |
|---|---|---|---|---|
| `night` | 1.5 | 0.75 | 0.30 to 0.35 | 0.55 |
| `genomes` | 1.2 | 0.6 | 0.30 to 0.42 | 0.28 |

A loop that takes one mask from each vector and does nothing else needs 0.09 of the parsing, and the real one 0.22. The rest is a line's first nine columns. Coding costs about 8 ns for each carrier or uncalled sample,
much of it, I think, in branches that no predictor can learn, since a record has three short sets of any size. So `night` still misses the aim, and `genomes` is on its edge.
Bitmaps would be free to write, but every later night reads these bytes, so I kept the code.

## Against the specifications
I read the code against VCF 4.2 and 4.5 (data lines, genotype fields, and END and SVLEN) and the BGZF header of SAMv1 section 4.1.

| Finding | Done |
|---|---|
| In 4.5, END is the furthest end of all a record's ALTs. Taken for each, it made `<DEL>,<DEL>` one variant, and pooled a short deletion with another batch's long one | Among several ALTs, SVLEN comes first |
| In 4.2, GP is phred-scaled, though imputation programs write probabilities under that version. One of a sample's phred values is always above 1, so it was refused, but as a bad number | The error names the scale |
| 4.5 has LGP, for local alleles | Not read. With `--dosage DS` such calls fall back to GT, and are counted |

Of 105 rewritings of VCF files as editors and spreadsheets save them, none gave wrong genotypes. A contig in full-width digits is a contig of its own, as any unknown name is. Lines that end with CR alone
could be refused for a repeated sample, and the error now names the CR.

## Long lines
A split owns the lines that start in it, so it reads on to its last line's end, and the next split then read those bytes again to find its own start. With lines of 2 MB in splits of 4 MiB that is, by arithmetic, a quarter more, and double for longer lines.
A reader now resumes where its last split's last read began. A test holds the bytes read under 1.1 times the file's, with lines of 8 MB. Where a whole split lies inside a line that was read, its border is still checked, since another task may search from there.

A file's header is read once by each task. It was once by each machine, but the key sample stops by the bytes that it has read, so a shared cache would have made the parts' boundaries depend on timing.

The 327 MB line is nearly all PL. Raising the limit would need 768 MB to grow the array, in each slot. A streaming parser would be a second parser. Instead, once a line passes 24 MiB, the values that the scan doesn't read are
emptied in place as it is read, so it stays in a buffer of 32 MiB. Lines of 500,000 samples with usual fields are shorter than that, and never pay for it. A cluster with 2 GiB a worker scanned a line of 324 MB with 16 ALTs and 500,000 samples.

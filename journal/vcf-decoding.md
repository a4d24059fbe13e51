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

## Calls
| Times inflating, on `night` / `genomes` / `regions` | bgzip GT:DP:GQ | bgzip GT |
|---|---|---|
| Maps no longer add sums | 1.57 to 1.76 / 1.59 to 1.63 / 1.46 to 1.48 | 1.76 to 1.84 / 1.61 to 1.68 / 1.34 to 1.35 |
| Three masks a vector in place of four, and Rice's code packed in registers | 1.62 to 1.80 / 1.57 to 1.63 / 1.44 to 1.49 | 1.71 to 1.93 / 1.57 to 1.64 / 1.30 to 1.33 |
| Tabs found 64 bytes a step and heads copied afterwards, with calls transposed | 1.38 to 1.44 / 1.30 to 1.35 / 1.25 to 1.28 | 1.84 to 1.89 / 1.59 to 1.71 / 1.33 to 1.36 |

The search for tabs takes eight fields a step, and 32 bytes hold three, so with AVX2 most of its work was thrown away. It also brought `GT:DS` to 0.54 to 0.57 GB/s.

Transposing four vectors of calls into one for each of a call's bytes should, by my count of operations, have cut the decoder to a third. GT alone, where nothing else changed, was no faster, so I took it out. The code without it was not timed again.
The second row gained nothing that can be told from noise either. Its packing stays because dosages share it.

bgzip GT misses the aim in batches. Inflating it costs 1.2 ns a call, which leaves 0.6, and decoding with coding takes 0.7 on `genomes` and 1.2 on `night`. Listing the carriers and
the uncalled samples and writing their gaps is about 35% of that on `genomes` and 55% on `night`. Bitmaps would be free to write, but every later night reads these bytes, so I kept the code.

## Long lines
A split owns the lines that start in it, so it reads on to its last line's end, and the next split then read those bytes again to find its own start. With lines of 2 MB in splits of 4 MiB that is, by arithmetic, a quarter more, and double for longer lines.
A reader now resumes where its last split's last read began. A test holds the bytes read under 1.1 times the file's, with lines of 8 MB. Where a whole split lies inside a line that was read, its border is still checked, since another task may search from there.

A file's header is read once by each task. It was once by each machine, but the key sample stops by the bytes that it has read, so a shared cache would have made the parts' boundaries depend on timing.

The 327 MB line is nearly all PL. Raising the limit would need 768 MB to grow the array, in each slot. A streaming parser would be a second parser. Instead, once a line passes 24 MiB, the values that the scan doesn't read are
emptied in place as it is read, so it stays in a buffer of 32 MiB. Lines of 500,000 samples with usual fields are shorter than that, and never pay for it. A cluster with 2 GiB a worker scanned a line of 324 MB with 16 ALTs and 500,000 samples.

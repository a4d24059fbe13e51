# The scan's map kernel

All times are one thread's CPU time on a shared 32-core EPYC with a load average of 20 to 60, with the files in memory and the emitted
pairs thrown away. Runs of the same code differed by up to 40%, so they are indicative only.

## Problem
A scan of plain text spends nearly all its CPU on turning `0/1` into sums, and for bgzip the aim is 1.3 times the cost of inflating.
The peers' kernel took 217 to 297 ms for 344 MB of the `small` shape in this harness (1.2 to 1.7 GB/s).

## Options
Both versions decode into three bit sets (carriers, homozygotes, uncalled) and sum afterwards, so that the decoded form can be cached.

| | `small`, 344 MB | `night` bgzip GT, 645 MB of text | `night` bgzip GT:DP:GQ, 273 MB |
|---|---|---|---|
| Reading, inflating and CRC alone | 21 to 37 ms | 209 to 244 ms | 211 to 299 ms |
| Eight bytes a step in a `long`; carriers listed, then summed four columns at a time | 292 to 335 ms | 834 to 998 ms | 523 to 637 ms |
| Vector API; summed straight from the bit sets | 125 to 230 ms | 427 to 619 ms | 371 to 477 ms |
| The first pass in a new JVM, `long` / Vector API | 396 to 430 / 496 to 592 ms | 1,111 / 910 to 1,069 ms | 827 / 815 ms |

I expected the `long` version to reach 4 GB/s from its instruction count, and to make the incubating module needless. It ran at 1.2, no
better than the peers, with 35% in decoding and 27% in listing and summing. The Vector API version reached 2.9 GB/s at best, and the
same with `-XX:UseAVX=2`. Its price is a slower first pass: until C2 compiles it, each vector is an object. The first 344 MB allocated
400 MB, and one first pass over 3.8 GB allocated 3.9 GB. Later passes allocate nothing.

With other keys after GT, one vector pass finds the tabs, the first four bytes of each field are copied side by side, and the same
decoder runs on the copy. Only the calls that it refuses go to the general parser, one by one.

## Equal bits on every CPU
Summing across samples in lanes would make the result depend on the vector width. So lanes run across covariates, and samples are added
one by one. Without covariates that leaves a scalar loop, 30% of the profile. I did not try fixed logical lanes over samples.
A table of 37,591 rows with 10 covariates had the same MD5 with `-XX:UseAVX` at 3, 2 and 0.

## What is missed
- bgzip is at 1.4 to 1.65 times inflating for GT:DP:GQ and 1.8 to 2.5 for GT, with 10 covariates. libdeflate made the yardstick nearly
  three times shorter (see text-splits.md). For GT, half of the time outside inflating is adding the carriers' 12 doubles.
- Sorting the table into the files' order, to test whether cache misses explain that, gave 354 to 530 ms against 471 to 603. Too little
  to justify a copy of the covariates for each header.
- Taking tab positions eight at a time, to save mispredictions, gave 1.41 and 1.56 times inflating against 1.65 and 1.53. That is noise,
  and I took it out.
- Records with DS in use, or with GT not first, go through the general parser.

## GT not first, and dosages
Both went through the general parser, at 0.24 and 0.17 GB/s. Now the four bytes that the vector decoder gets are copied from wherever GT
is, and separators are found eight bytes a step. DS values are still parsed one by one. The figures are in `git show 0058348:docs/performance-kernel.md`.

The kernel's benchmark became `bench/kernel`. For bgzip GT I did nothing more, after this arithmetic. Inflating costs about 1.2 ns a
call, so 1.3 times leaves 0.36 ns. Plain text, which needs the same decoding and sums, costs 1.5 to 2.5 ns a call with 10 covariates.
Moving the sums to the reducers would meet the figure and gain nothing.

## bgzip, again
Best of eight passes, on a busy host. GT:DP:GQ was at 1.41 to 1.46 times inflating, and GT at 2.08 to 2.14.

I fused the search for tabs with the copy of each field's head, eight fields at a time, and listed carriers before summing them, four at a
time. Both avoid a mispredicted branch for each vector or word. GT:DP:GQ then gave 1.37 to 1.58 and GT 1.99 to 2.29, so any gain is within
the noise. The list stays because the coder of sets shares it. Outside inflating, the profile's largest parts are the decoder and the carriers' sums, but it
includes the passes before C2, which overstate the decoder.

Compressing the heads out of a vector in one instruction would remove the search. It needs AVX-512 VBMI2, and elsewhere the Vector API
falls back to objects, so it would need a second path. I did not try it.

## On an idle machine
GT:DP:GQ took 1.8 times inflating on the idle VM, against 1.4 to 1.6 on the busy machine. The first suspect was the runners' JVM options, which
the benchmark had not used before. On the busy machine they gave 1.45 and 1.50, against 1.62 and 1.55 for the old ones, so that was wrong.
The processors differ: the busy one has AVX-512, and the idle one only AVX2. The search for tabs takes eight fields a step, and a vector of
32 bytes holds about four, so half of that work may be wasted there. A shorter step was not tried.

# The baseline

The tag `baseline` is commit `2f0f09db32e46718d2a09c8dc02ae8eb184745ce`: the first at which the demo and all tests passed from a
clean clone. Later versions are measured against it. It already pushes map output early, and has no start-up cache and no
Vector API in the kernel.

## Times

    bench/scan --shape small --runs 1

That is 4 racks of 3 workers and 4 GB in 20,000 files, on an otherwise idle 32-core AMD EPYC VM with JDK 25. Each run has a new
cluster and a new seed, warms the nodes with three scans of another cohort, and checks every row.

| Seed | Load | Scan, client start included | Of which in the cluster | Bytes local |
|---|---|---|---|---|
| 126802 | 13.06 s | 1.261 s | 0.737 s | 100.0% |
| 351220 | 11.02 s | 1.183 s | 0.730 s | 100.0% |
| 982049 | 8.51 s | 1.281 s | 0.752 s | 100.0% |

Alternating with these, `b214567` (pull shuffle only) took 1.379, 1.260 and 1.362 s, and loaded in 7.68, 5.85
and 6.49 s. Why the baseline loaded more slowly was not traced then.

To measure another commit against it, build both and run `bench/scan --roost OTHER/bin/roost` in turn.

Later, in turn with `30fbe20` and its defaults, the baseline took 1.240 s against 0.963, 0.817 and 0.944 s
on an idle VM. In the cluster it was 0.786 against 0.74 s, so most of that gain is the client's start.
I ran a throttled `night` in the same command, and guessed its set-up too short: my 145 s limit ended three of four, and their tracebacks
pushed two of the baseline's `small` times out of the output that was kept. The baseline has no time for `night`.

## Answers

- The ten synthetic cases and the three public data sets give plink2's answers: 13 passed, 0 failed.
- The peers' own `small` data (`peers gen`, 93,523 variants) gives the same rows as their kernel, to every printed digit
  (`peers compare`), with 100.0% of 4,101 MB read locally.

## What it showed

- Half a second, 40% of the time, is the client's JVM. The plan is 30 ms.
- Cold nodes are far slower than warm ones. On a loaded machine four scans in a row took 6.5, 3.0, 2.3 and 1.9 s.
- The protocol and the interfaces between modules were fixed first, and the modules were built against them side by side. The
  demo passed the first time that they were run together.

A complete repeat of `small` gave medians of 1.232 s for the baseline and 0.963 s for `30fbe20`, but 0.747 against 0.741 s in the
cluster. So after three warm-ups the work on the kernel and the compilers shows no gain there. Whether reuse eats it is the next question.

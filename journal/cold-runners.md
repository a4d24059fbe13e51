# Why a cold runner's first reduce costs so much

**Problem.** A new runner's first reduce cost 11 to 13 core-seconds more than a warm one, and more with many phenotypes. That was put down to compiling.

**My wrong guess** was the same. By the compiler's own log, all of the case/control code takes it 2.5 s. Most of the time goes to *running* vector code that is not yet compiled.
Until the optimising compiler has a loop, each vector operation makes objects and goes lane by lane, which is about a hundred times slower.
And `common.options` makes a loop wait for a million turns, 25 times the JVM's own threshold, which suits all other code. Every core runs the slow code meanwhile.

## Options

Core-seconds of one process on four cores, for 16 diseases and 16 linear phenotypes of 500,000 samples, and then 1,000 variants with 20 copies or more. One run each, on a busy machine.
Warm, the study takes about 5 and the rows 2.5.

| For `roost.scan.casecontrol` and `roost.scan.sums` | The study | The first rows | Warm, µs a row |
|---|---|---|---|
| As it was | 22.8 | 11.1 | 71 |
| Thresholds at 0.02 of the others | 16.1 | 11.1 | 80 |
| Also the loops' methods not inlined, so that each is compiled once | 13.6 | 8.5 | 77 |
| The same at 0.003 | 17.0 | 18.7 | **375** |

At 0.003 the code stayed slow for good, presumably because calls that the profile had not seen yet were not inlined. So `runner.options` has 0.05, far from that edge.

Not inlining also guards the speed. Once, `Tiles.Walk.visit` took a quarter of a linear run where it takes a tenth, with the loops of its visitors inside it. Those loops are now listed too.

| Also tried, one run each on one core | Result |
|---|---|
| No bounds checks on vectors; no unrolling | Within the noise |
| Huge pages | 5 to 8% in two runs, which is the noise. They would also change what a runner's memory counts |

## A loop's sum can stay boxed

Runners that had decoded genotypes first then compiled `Floats.dotFour` with an object for each step, and ran 2.5 times slower for good. The compiler did not know the class of a sum that was stored after its loop.
Adding the sum to a zero vector first cures that. Other loops have the same form. None of them showed it, in runners or after vectors of three lengths had been used on purpose, but the sign to look for is gigabytes of allocation a second.
`SampleSquares.addPatch` [showed it later](merged-files.md#in-real-runners).

## Left

- About 14 core-seconds remain for both kinds together. The start-up cache could hold the profiles, but `bin/train` rehearses no case/control scan.
- The options name classes. A class that is renamed loses its option without a word.

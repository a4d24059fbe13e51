# Scans were slow on other processors than the build's

**Found** by running the real night on 20 machines with AVX2, from an archive that was built with AVX-512. A row took about 700 µs, where the build's machine took about 60. No answer was wrong.

**Cause.** The runner's start-up cache holds the rehearsal's profiles, and those name the classes of its vectors. On another processor the compiler then expects the wrong classes.
In those machines' profile, `Packed.multiply` allocated its sums as objects.
No kernel was to blame: `RowBench` runs without the cache, and so had never shown it.

| `RowBench` of `117c0e37` with `-XX:UseAVX=2`: 200,000 samples, 32 diseases and 16 linear phenotypes | µs a row, three warm passes |
|---|---|
| Without the cache | 71, 71, 65 |
| With it | 194, 162, 169 |
| With it, and `-XX:-AOTReplayTraining` | 81, 69, 67 |

**Fix.** `bin/train` notes its processor's features, and `bin/roost` gives a runner that option where the vectors differ. The cache's classes are still used.

**Test.** `LauncherTest`. The fix has not yet run on such a machine.

**Cost.** Such runners compile as if they had no rehearsal. Running `bin/train` on a machine of the workers' kind avoids that. A limit that is set by hand with `-XX:UseAVX` is not noticed.

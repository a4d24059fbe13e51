# A streamed job succeeded with lines missing

**Found by** an independent model tester (`jobs`: `head-drops-the-rest`, `failed-stage-unnoticed`).

**How it showed.** `set -e; zcat f | head -1; wc -l f` succeeded without the count, `if zcat f | grep -q X` took the wrong branch, and a failed
`zcat` inside `$(...)` went unnoticed.

**Cause.** The wrapper set `pipefail` to see failed stages. That turned a stage's SIGPIPE into the pipeline's status, which changed the command's
course, and an exit trap then turned that status into 0. A failed stage only ended the subshell that it was in.

**Fix.** No `pipefail`. A `DEBUG` trap looks at `PIPESTATUS` before each command, and an `ERR` trap at last stages whose status nobody tests. A failure
is written to the marker file and ends the whole process group, so no subshell or exit trap can hide it.

**Attempts that failed.** Signalling the supervisor lost the command's status now and then, since bash's interrupted `wait` gave 255. Appending
`exit` to the command's text changed the meaning of an open here-document, and `eval` hid the last pipeline's statuses, so the command has a shell of its own. Bash keeps no statuses for the early stages of `a | b &`: `jobs -l` has
forgotten them under `bash -c`. That case is open.

**What the fix broke.** Another model tester (`answers2`) showed that a failed stage went unnoticed at the end of a function, an `eval` or a piped loop, where
`pipefail` had caught it, and that `functrace` fired a function's own `RETURN` trap early. A `RETURN` and a `CHLD` trap now cover the first, and a command's own
`RETURN` trap turns `functrace` off. A `CHLD` trap for every command failed: bash 5.2 misreads a `$(...)` while one is due. So commands with a substitution do without it,
and the end of their `eval` or piped loop is open. So are subshells after a `RETURN` trap, a subshell that is only a pipeline of subshells, and `a | b & wait $!`.

**Tests.** `StreamJobTest.aCommandDoesWhatItDoesInPlainBash` and `aFailedStageFailsTheAttemptWhereverItStands`.

**Cost.** A trap runs before each of the shell's own commands: a `while read` loop over 100,000 lines took 2.7 s for 0.6, in one run on a busy machine.
Programs in a pipeline are not slowed.

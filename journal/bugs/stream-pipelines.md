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
`RETURN` trap turns `functrace` off. A `CHLD` trap for every command failed: bash 5.2 misreads a `$(...)` while one is due. A third (`clients3`) showed that it also disturbs `wait`.
So it is now set only in subshells and at an `eval`, until that shell's next `wait`, and never in a command with a substitution.

**A fix that was undone.** Aliases put loops and `if`s in braces, where bash runs the exit trap. That closed the piped loops, but a fourth tester (`limits4`) showed that it also brought to life the aliases
of a sourced file: `mv -i` ate the task's input, and the job succeeded. Changing a command is worse than missing its failure.

**Still open,** with what was tried:

- `a | b &`. Run as a script, bash keeps the stages' statuses for `jobs -l`, but `wait` drops them before a `CHLD` trap sees them, and finished jobs then stay in `jobs | wc -l`, which changes commands that count them.
- The end of an `eval` or of a piped loop, `if` or `case`, beside a `$(...)`, or straight after `wait`, when bash calls the `CHLD` trap too early. A function in `eval`'s place breaks `eval set --` and `eval local`.
- Functions and subshells after a `RETURN` trap, and a subshell that is only a pipeline of compound commands: no trap runs in them.
- A last stage inside a function, loop or group whose own status is tested (`clients3`: `stream-last-stage-unnoticed`). Bash turns `ERR` off there, as it did for the release, and no other trap can tell a tested status from an untested one.

Rewriting the command with a parser of bash would cover the first three, except inside `eval`. It was not tried.
A background process that only sleeps is killed, as the manual has always said: it can't be told from a daemon, and `jobs/background-process-hangs` demands that one doesn't hold the task up.

**Tests.** `StreamJobTest.aCommandDoesWhatItDoesInPlainBash` and `aFailedStageFailsTheAttemptWhereverItStands`.

**Cost.** A trap runs before each of the shell's own commands: a `while read` loop over 100,000 lines took 2.7 s for 0.6, in one run on a busy machine.
Programs in a pipeline are not slowed.

**A parser was tried, and undone.** `01929e71` to `fbc3479c` parsed the command and added a check to each pipeline. It passed the four expected failures, and missed none of 400 generated ones, where the traps miss 93.
An independent model tester (`stream7`) then found that it changed sound commands:

- With a read-only `file` or `status`, a helper's `local` failed, `wait` returned early, and the job succeeded without output. Its locals need a prefix.
- `kill $!` reached only the added shell of a stage written `( ... )`, and `kill %1; wait` hung 3 times in 100.
- `{(a) | b;}` became a syntax error, a tested loop's last pipeline failed the attempt, and `sh -c "$(declare -f g); g"` ran nothing.
- `${v:-<(a | b)}` and a function's own here-document got no check.

With or without it, a failed last stage in `paste <(a | b) f && c` is excused. The parser is worth another try with these mended.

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

**Why traps can't be enough.** Bash keeps no statuses for `a | b &` (`wait` drops them before a `CHLD` trap sees them). No trap follows the last pipeline of a piped loop beside a `$(...)`, or runs in functions after a `RETURN` trap.
And `ERR` is off in all of a function whose status is tested (`clients3`: `stream-last-stage-unnoticed`).

**Second fix: parse the command.** `roost.stream.bash` finds each pipeline and only inserts text, on the same line. No well-kept Java parser of bash was found, and `declare -f` moves here-documents and line numbers.

- A foreground pipeline stays as written, and a check follows it. A pipeline of `exit`s then brings back `$?` and `PIPESTATUS`. `ERR` remains, for the pipeline at which `set -e` ends a shell.
- Each stage of a background pipeline gets a parent that waits for it, closes its own copies of the pipes and hands signals on.
- Whether a last stage is tested is read from the syntax, through functions' calls.
- The other traps are set only for a command that may run other text, or that the parser can't read.

**Designs that were rejected,** on paper:

- Watching from outside, with `ptrace`. A fork doesn't say whether it is a stage, nor whether its status is tested, and a traced program can't use a debugger or a leak checker.
- A parent for every stage. `jobs | wc -l` would count nothing. One that waits in the foreground keeps pipes open and fires `ERR`; one that uses `&` makes its stage ignore `INT`.
- Rewriting `eval`'s and `source`'s text as it runs. A copy of a sourced file has another `BASH_SOURCE`. Capturing `eval`'s words first changes the `PIPESTATUS` and `set -e` that they see,
  and appended text turns an unfinished `a |` or here-document into something else. Refusing both would refuse `source activate`.

**What the comparison with plain bash caught** in the new code: bash 5.2 runs its own print of a `$(...)`, and loses a `;` after a here-document, so those get no checks. Bash 5.1 lost the end of a `<(...)` at a brace added before a `case`, so patterns
get their opening parenthesis. `! a | (b)` fires `ERR`. In the old traps, a `$(...)` made bash 4.4 lose a stage's status.

**What it missed,** and cases written one by one found just after the first commit: a background pipeline's first stage lost its input to the added `&`, and an added `case` broke `$(( $(a | b) ))` in bash 5.2.
The grammar has both forms now.

**Still open,** with `@KnownBug` tests: the traps' gaps in text that gets no checks, and a function's last pipeline if only some calls test it, inside a caller that is tested.
Under `lastpipe`, a last stage that leaves by `return` or `break` skips the check. A bare `! a | (b)` or `! f` whose last stage fails is still taken for untested, which fails the attempt.
A `kill -KILL $!` in the instant between a background stage's start and its parent's being ready doesn't reach the stage. Other signals wait for that.
A background process that only sleeps is killed, as the manual has always said: it can't be told from a daemon, and `jobs/background-process-hangs` demands that one doesn't hold the task up.

**Tests.** `StreamJobTest.aCommandDoesWhatItDoesInPlainBash` and `aFailedStageFailsTheAttemptWhereverItStands`. `PlainBashTest` generates commands, each with and without a failed stage.
With a slightly smaller grammar, the traps alone missed the failure in 93 of 400, and the parser in none. Long runs still miss about one in 500, all in a substitution that holds a here-document.

**Cost.** A pipeline with a status other than 0 forks once or twice more for each stage, and a background stage has two more shells. Where the traps are set, one runs before each of the shell's own commands: a `while read` loop over 100,000 lines took 2.7 s for 0.6, in one run on a busy machine.
Programs in a pipeline are not slowed.

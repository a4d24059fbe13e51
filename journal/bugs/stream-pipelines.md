# A streamed job succeeded with lines missing

The traps and rewriting described here have been [replaced](../stream-stages.md), and their tests have gone with them.

**Found by** an independent model tester (`jobs`: `head-drops-the-rest`, `failed-stage-unnoticed`).

**How it showed.** `set -e; zcat f | head -1; wc -l f` succeeded without the count, `if zcat f | grep -q X` took the wrong branch, and a failed
`zcat` inside `$(...)` went unnoticed.

**Cause.** The wrapper set `pipefail` to see failed stages. That turned a stage's SIGPIPE into the pipeline's status, which changed the command's
course, and an exit trap then turned that status into 0. A failed stage only ended the subshell that it was in.

**Fix.** No `pipefail`. A `DEBUG` trap looks at `PIPESTATUS` before each command, and an `ERR` trap at last stages whose status nobody tests. A failure
is written to the marker file and ends the whole process group, so no subshell or exit trap can hide it.

**Attempts that failed.** Signalling the supervisor lost the command's status now and then, since bash's interrupted `wait` gave 255. Appending
`exit` to the command's text changed the meaning of an open here-document, and `eval` hid the last pipeline's statuses, so the command has a shell of its own. Bash keeps no statuses for the early stages of `a | b &`: `jobs -l` has
forgotten them under `bash -c`.

**What the fix broke.** Another model tester (`answers2`) showed that a failed stage went unnoticed at the end of a function, an `eval` or a piped loop, where
`pipefail` had caught it, and that `functrace` fired a function's own `RETURN` trap early. A `RETURN` and a `CHLD` trap now cover the first, and a command's own
`RETURN` trap turns `functrace` off. A `CHLD` trap for every command failed: bash 5.2 misreads a `$(...)` while one is due. A third (`clients3`) showed that it also disturbs `wait`.
So it is now set only in subshells and at an `eval`, until that shell's next `wait`, and never in a command with a substitution.

**A fix that was undone.** Aliases put loops and `if`s in braces, where bash runs the exit trap. That closed the piped loops, but a fourth tester (`limits4`) showed that it also brought to life the aliases
of a sourced file: `mv -i` ate the task's input, and the job succeeded. Changing a command is worse than missing its failure.

**What traps can't see:**

- `a | b &`. Run as a script, bash keeps the stages' statuses for `jobs -l`, but `wait` drops them before a `CHLD` trap sees them, and finished jobs then stay in `jobs | wc -l`, which changes commands that count them.
- The end of an `eval` or of a piped loop, `if` or `case`, beside a `$(...)`, or straight after `wait`, when bash calls the `CHLD` trap too early. A function in `eval`'s place breaks `eval set --` and `eval local`.
- Functions and subshells after a `RETURN` trap, and a subshell that is only a pipeline of compound commands: no trap runs in them.
- A last stage inside a function, loop or group whose own status is tested (`clients3`: `stream-last-stage-unnoticed`). Bash turns `ERR` off there, and no other trap can tell a tested status from an untested one.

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

With or without it, a failed last stage in `paste <(a | b) f && c` is excused.

**The second try** keeps the traps, and uses the parser only to find what they can't see. All other commands run byte for byte as written.
The check is one POSIX subshell after the pipeline. A background stage's parent only waits: it hands on no signal, so a command with `kill` gets no parents,
which removes the hang and the missed `kill` along with their code. In doubt a status counts as tested.

- A `case` as the check would have kept `PIPESTATUS` and saved a process. But bash runs its own print of a substitution, which drops a pattern's opening parenthesis and so broke `$(( $(a | b) ))`, and `jobs | wc -l` counted its lines.
- Under load, 2 of 900 failures were missed because a parent crashed: bash 5.2 does so if a child ends just as the `CHLD` trap is removed. The traps alone had that fault too:
  2 of 100 runs of 40 times `( : & wait; echo a )` succeeded with a line missing, and none of 100 afterwards. A command with `wait` now gets that trap only if it has `eval`, `source` or `alias`.

Of 1,500 generated failures the traps alone missed 336, and with the checks 7, in forms that the manual lists. None of 1,500 sound commands differed from plain bash.
Smaller runs on bash 4.4 and 5.1 showed no new fault. A background stage sees another `BASH_SUBSHELL`, `SHLVL` and parent.
The tests are `PlainBashTest`, `WatchedCommandTest` and more cases in `StreamJobTest`. A check costs one process, and so does each background stage.

**What the second try broke.** An independent model tester (`stream10`) found four faults, in shapes that the generator lacked:

- A pipeline at the end of a `{ }` stage in the background lost the `CHLD` trap and got no check, though bash runs no exit trap there. Nor did one before a function's definition.
- The check needed a space in `IFS`, and failed sound commands without one.
- It took a `done` or `}` that followed without a semicolon for its argument. In backquotes, the job succeeded with an empty value. The rewritten text is now parsed again, and dropped if that fails.
- A later stage's `time` became the keyword after the added brace.

Look-alikes such as `skill`, `find -type f` or `--jobs` also turned checks off. `kill` still counts in quoted text, except that of `grep` and the like, since `sed 's/^/kill /' | sh` runs it.

**What it still broke.** An independent model tester (`stream12`) found more regressions:

- A `for` over no words fires no trap, so the pipeline before it was unseen. It now gets a check.
- Any `wait` in the text withheld the `CHLD` trap, even where no check stood in. The crash needs a background job, so a command that can start none keeps the trap.
- A check fired a trap set for `return` in lower case, and a parent ran an exit trap that a group's function had set.
- A parent hid its stage from `pgrep -P`, and kept a lock on descriptor 200. `\grep` and `env grep` couldn't answer 1.

**The crash, and the trap that it had cost.** Withholding the `CHLD` trap from commands with jobs missed an unchecked pipeline at the end of a piped loop, which the traps alone saw.
The parser now says whether the trap is needed, where `watch.sh` guessed. Bash crashes whenever the trap is removed while it is due, and that had two causes:

- A child that ends while the trap runs leaves it due until the next trapped signal. The trap's own check started one, so `(eval :; trap 'echo s' USR1; : & wait; kill -USR1 $BASHPID; echo on); :`
  lost `on` nearly every time, and succeeded. The trap now only looks at statuses, and in a command with traps of its own an `URG` runs what is due before the removal.
- A job ends during the removal. Bash can't block a signal, so that stays: 1 of 200 subshells whose job ended at once. The removal now stands between two notes to the supervisor, and a missing second note fails the attempt.
  A crash that a much later signal sets off is not noticed, if the trap was removed in the midst of a pipeline or before a sourced file set its first trap.

Attempts that failed:

- Removing the trap in the last stage under `lastpipe`, in the hope that bash blocks `CHLD` there. It doesn't, and crashes rose.
- Leaving a trap that does nothing. No crash, but `wait` then printed a warning 28 times in 1,200, which `2>&1` makes output.
- A child process in place of `URG`. Bash 4.4 lost stages' statuses to it, and `wait -n` lost quick jobs. `URG` in the midst of a pipeline broke that up, so it is not sent there.

The tests are `aSubshellThatCrashesAsItsTrapIsRemovedFailsTheAttempt`, `aFailedStageBeforePipestatusInACommandThatWaitsFailsTheAttempt` and cases with `USR1` in `StreamJobTest`. Each command costs one more process.

**A `$(...)` in a comparison** counted as tested, though only its output is. It now gets the check of any other substitution.

An independent model tester (`stream14`) showed that this failed sound commands whose `grep` stood behind a function, a variable or `xargs`. Such a last stage counts as tested again.

It also showed that a retry doesn't help a loop of thousands of `( a & wait )`, which had the `CHLD` trap again beside a trap's `||` or a `PIPESTATUS`.
A command that may wait in a subshell gets that trap only for text that the parser can't read, at the price of the unchecked pipelines that the README names.

**A function that only some calls test** now gets a check after each untested call, where the call's status can only be that of the function's last pipeline.
Of 330 pairs of function and call, 104 got some check, and none that was sound differed from plain bash.

**The end of an `eval`.** The first attempt joined a check to every text, and failed. It became a part of an open here-document, took a last backslash for its own,
completed `a |` and `a &&`, changed the status of a comment, and showed in `$_`. Now a substitution looks at the text as the `eval` runs, and adds the check only if `bash -n` has nothing to say.
That repeats the `eval`'s word, so it must be one quoted word with only plain variables. No sound command differed, of 384 pairs of text and place.
Each such `eval` costs a process, and more if its text has a `|`: 2,000 took 4.7 s for 0.3, in one run on a busy machine. The end of a sourced file needed nothing, since the `RETURN` trap sees it.

**`wait -n` and `wait %1`.** Bash forgets the jobs that have ended whenever it reads a line, and so at any trap: one that was only a comment did it too.
A command that waits so now gets no traps if they have nothing to see. With a `DEBUG` trap, a loop of builtins also left its job unreaped in 6 of 3,000 runs, and without in none.

**Tests that could fail by chance.** The crash showed in 5 of 3,600 runs of `(eval :; : & wait)` under load. Two cases of `StreamJobTest` had that shape, and now start no job.

**A loop over `<(...)` read nothing,** with exit 0 (`stream16`). Bash closes those files when a trap's function returns. Such a command now gets checks in the traps' place, so what its `eval` runs is not watched.
The same tester found that the check after an `eval` made `wait -n` miss a quarter of quick jobs. A command with that `wait` no longer gets it.
The tests are cases of `aCommandDoesWhatItDoesInPlainBash` and `soIsWhatCouldNoticeACheck`.

**Still open:**

- A search with no match that is spelt `$GREP` or `xargs grep` fails the attempt at the end of a function, in the calls whose status is not tested (`stream16`). The manual allows that.
- By the wrapper alone, failures were also missed at the end of an unquoted `eval $c`, and of any `eval` if `LC_ALL` names a locale that is not installed.
- The places without a check that `docs/jobs.md` lists. A watcher outside the shell was thought through but not built: it needs `ptrace`, and can't tell a stage from a command whose status is tested.
- A last stage in a function that other calls test, if the call has a redirection or the function a `return`. Their statuses can't be told from the stage's.
- `wait -n` and `wait %1` in a command that needs the traps. Checks in the traps' place were not built, since they would miss a last stage wherever it is in doubt whether its status is tested.
- `grep`'s 1 in a `$(...)` in a tested `(( ))` fails the attempt, as it does where nothing is tested.
- With `eval` or `source`, a loop of subshells that wait can crash on every attempt, and one that the command kills between the two notes counts as a crash. Without the notes, a crash would be silent.

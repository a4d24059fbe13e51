# A streamed job succeeded with half of its output, or with other output than bash gives

**Found by** independent model testers, and a model's review of the design.

**How it showed.**

- `zcat` failed on a truncated file in a background or piped-loop pipeline, and the job succeeded if the command also had `source`, or `kill` even in a comment.
- A strict script died halfway with the 141 of a pipeline of its own. As the first stage of `./script | sort` it passed for a harmless broken pipe.
- `for f in <(zcat "$1")` read nothing when it was written over two lines, because Roost's traps closed the file.
- `(sleep 2; echo late) &` was killed, and the attempt succeeded without the line.

**Cause.** Roost watched arbitrary bash through traps and added checks, which can't see everything and can't be invisible. It forgave any 141, and guessed which background processes were daemons.

**Fix.** [Roost runs the stages of a plain pipeline itself, refuses other pipelines, and reads output to its end](../stream-stages.md).

**Tests.** `PlainBashTest`, and in `StreamJobTest` `aBrokenPipeIsAFailureUnlessTheNextStageHadStoppedReading` and `aSlowHelperIsHeardOut`.

**A gap in the replacement.** A tester hid pipelines in inner shells: `bash -Eeuc`, `bash -c --`, `bash -c "$cmd"`, and code on a shell's stdin. Such a job succeeded
on a truncated file. The check had looked only at the word after a lower-case `-c`. `HiddenCode` now reads a whole command's words, and `PlainBashTest` has each form.

# A refusal's advice made streamed commands wrong

Found by the developers, who followed the advice in two testers' scripts.

**How it showed.** Told to begin with `set -eo pipefail;`, `echo "$(zcat "$1" | wc -l)"` counted half of a cut file, and `if zcat "$1" | grep -q CHROM` took the wrong branch. Both jobs succeeded.

**Cause.** `pipefail` is right for only some of the forms that Roost refuses, and the message advised it for all.

**Fix.** The message advises one plain pipeline, or a file in place of each pipe. A file has no SIGPIPE, and its writer's status is tested by itself, so that is right for every form.
Advice by form was weighed, but even `a | b; c` goes wrong with `pipefail` if b is `head`. A command that sets `pipefail` itself still runs by bash's rules.

**Cost.** The file takes space on the worker's disk.

**Tests.** `PlainBashTest.aPipelineThatCannotBeCheckedIsRefused` demanded the bad advice, and now demands the new one, which `theAdviceIsRightWhereverThePipelineWas` runs.

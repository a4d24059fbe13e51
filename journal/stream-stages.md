# Checking a streamed command's pipelines

## Problem
Bash reports only a pipeline's last stage, so `zcat cut.gz | wc -l` succeeds with half a count. [Four rounds of traps and rewriting](bugs/stream-pipelines.md)
tried to watch every pipeline of any command. They took 1,689 lines, and [still missed failures and changed sound commands](bugs/stream-traps.md).

## Options
| Option | Verdict |
|---|---|
| Patch the traps again | Each earlier patch had opened a new gap. Traps can't be both complete and invisible |
| Always set `pipefail` | It fails `sort \| head`, turns `if a \| grep -q x` the wrong way, and misses `a \| b; c` |
| Refuse every pipeline that doesn't set `pipefail` | Exact, but it breaks the most common use, and still needs a lexer for `awk -F'\|'` |
| Split a plain pipeline, with Java copying between the stages | Not built. Each stage would need its own supervisor, sweep of `/proc` and two threads |
| **Split a plain pipeline, with `cat` copying between the stages** | Chosen. The stages share one supervisor, process group and stderr. It takes a dozen lines of bash |

The `cat` after a stage is a witness. It dies of SIGPIPE only if the next stage closed its input before the end, and then the rest of the
stage's output could not have mattered. A script that exits with 141 for its own reasons leaves `cat` with 0, and fails the attempt.
The price is one more process and copy for each `|`.

## The splitter
The plan was a lexer of about 100 lines that gives up on any operator but `|`. That would refuse `while read ...; done | sort`, `$((a | b))`,
`case x in a|b)` and a Python program in a here-document, which can all be checked exactly. Knowing those takes about 400 lines.

A cut in the wrong place leaves two halves that bash rejects, so it can't give a wrong answer. The risk is a pipe that is taken for quoted text.
So text that the splitter can't read is refused if it has a bar, and `PlainBashTest` follows each kind of stage with a pipeline that must be seen.

`eval` is always refused, since its text may come from anywhere. `source` is not: `source venv/bin/activate && ./map.py` is common, and a
sourced file is a script like any other. The only text that a stage gains is the `2>&1` for which `|&` stands.

## Reading to the end
A background writer used to be killed after a second of sleep. Now a run ends when stdout and stderr do; stderr counts because it carries counters.

- Java closes a process's pipes when the process exits, so the supervisor closes its own ends and stays until Java dismisses it.
- **Wrong guess:** that TERM could be the dismissal. A stray TERM would then end the output early with status 0. Java writes to a pipe instead.
- **Wrong guess:** that TERM always interrupts `read`. Bash puts off a trap whose signal came just before, and a test hung. `read` now has a time limit, in a loop.
- Killing a heartbeat loop leaves its `sleep` with the pipes open. The system's `sleep` never writes, so it is killed once nothing else is left.

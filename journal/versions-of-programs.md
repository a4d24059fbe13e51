# Knowing the versions of a job's programs

**Problem.** `each --resume` must repeat a run if an installed program has changed, so every job looks for the programs that its texts name. A tester showed that this search [failed sound jobs, and still missed programs](bugs/search-for-programs.md). It had been patched twice, each time for one more way to write a path.

Two mistakes lay behind all of that. The job waited for work that only a later resume needs. And a pattern guessed where a path ends.

## What a job waits for

| Option | Verdict |
|---|---|
| Skip comments | Needs every language's syntax. A branch that isn't taken hangs the same way |
| Trace what a run executes and opens | Exact, and would see computed names. It taxes every run, and takes `ptrace` from the program. Not built |
| Search beside the runs, and never wait | A program that is replaced in between would lend its new version to an old run |
| Record a hung path as "unknown", and keep the rest | Two jobs that both meet a stall would match, whatever the program was |
| **Wait while the search moves, and give it up after 10 s of standstill or any error** | Chosen. The runs get records that no other job matches, so the worst case is that a resume repeats them |

## What stands for a large program

| Option | Verdict |
|---|---|
| All its bytes, with reports of progress | 600 workers would read 1.2 TB of a 2 GB image from one share, for every job |
| Its inode and change time | Exact, but each worker's own copy differs, so a resume would keep little |
| **Over 32 MiB: size, time, and the first and last MiB** | Chosen. It misses only a change in the middle that keeps both size and time |

## Where a path ends

The disk now says. From each slash that can start a path, every word's end is tried, and the walk goes on past a slash only if that was a folder. This replaced the rule for whole texts such as `PATH`.
For joined paths, an entry of a named folder counts if all the words of its name are in the texts. So no set of characters has to be right.

All options but the chosen ones were judged on paper.

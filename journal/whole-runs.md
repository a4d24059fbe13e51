# Whether a run of `each` was whole

**Problem.** `each` saved what a run left if its status was 0. Testers showed that it was not whole when [a process was still writing](bugs/each-saves-what-it-killed.md), or [the disk had been full](bugs/each-misses-a-full-disk.md).

## Processes

| Option | Why not |
|---|---|
| Fail a run that leaves any | `tee >(xz >file)` is right in a shell |
| One more pipe that all inherit | Python's `subprocess` closes it |
| Ask the process group | `timeout` and `setsid` leave it |
| **Wait for `ProcessFamily`, for at most `--task-timeout`** | Chosen. It goes by session, and by an inherited limit |

The runner is also a subreaper, so that it learns [how an orphan ended](bugs/each-misses-orphans.md). Several tasks share it, so an orphan must show whose it is, even when it is dead.

| Option | Why not |
|---|---|
| The launcher's bash as the subreaper | It collects unknown children and drops their status |
| A small JVM for each task | One more JVM's start and memory for every task |
| A variable or a descriptor, as before | Programs drop both, and a dead process shows neither |
| **A random value of `RLIMIT_LOCKS`** | Chosen, and the only one built. Linux ignores it, and no ordinary program resets it |

## The disk

Only the program sees a failed write. `ptrace`, or `out/` on FUSE, would see it too, but would tax every write. Neither was tried.

The plan was to ask the worker's ledger. That looks ten times a second, in another process, and a small disk fills and empties between two looks. So the runner looks itself, every 5 ms, by the ledger's measure.
A run also counts as hit if the room was small enough to fill between two looks at 10 GB/s, and the run wrote and removed that much. A probe at its end finds a lack of inodes, or a quota.

The ledger's margin of 1 GiB would have been a simpler limit, but blocks may fill a disk beyond it, and no run could then be saved there. Full is a sixteenth of the margin, and at least 5 MiB, for XFS.

I meant to stop matching `No space left on device`, and failed. A refused `fallocate` takes no space, so only the words show it. They never make a run count as whole: they only earn a failed one more tries.
`Window` still matches them too, and the leader's `Space` and `Shortage` keep their own limits, since they ask whether a block fits.

## One start

Giving the large inputs' start the same bash would have cured the tester's script, but `mv` and `sed -i` would still have worked only on small files. So every input is bound to its name, a copy onto itself. That also shows references without links.

It costs small files. Starting `true` 200 times on a busy machine took 1.8 ms of CPU each as before, 13 ms with one input, and 21 ms with three. So the aim of 5 ms more for a file is now missed.
One small program that makes the namespaces and all mounts, in place of `unshare`, bash and `mount`, would win most of that back.

## A program that has changed

`--resume` didn't notice a new version of an installed program. A run's record now covers the bytes of every program on `PATH` that a word of the command, or of a shipped script, names.
It also covers [paths that are joined from variables](bugs/resume-misses-joined-paths.md), and has since been [redesigned](versions-of-programs.md). The first word alone would mostly be `bash`. Libraries are still not noticed: only a trace of the run would show them. `EachTest.aResumeRunsAllAgainWithANewVersionOfAProgram` shows it.

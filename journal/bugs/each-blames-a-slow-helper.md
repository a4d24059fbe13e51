# `each` failed a run whose script had ended a slow helper

**Found by** an independent tester (a model). It came with [an earlier fix](each-misses-orphans.md), and the release passed it.

**How it showed.** A script ended its helper with `kill` and did not wait. The helper tidied up for over 3 s and exited with 143, and the run failed.

**Cause.** A status doesn't tell who sent a signal, or when. A JVM that an admin stops exits with 143 too, and its cut file must not be saved.

| Option | Verdict |
|---|---|
| Ignore 143 from a process with a handler | Saves the admin's JVM's cut file |
| Run again, and believe a repeat | A daemon that frees memory with SIGTERM repeats itself too |
| Have seccomp report the script's calls of `kill` | A reported call can fail with EINTR, as when `dash` gets SIGCHLD. It also needs `no_new_privs` |
| **Trace what is left once the program has ended** | Chosen. The others were judged on paper |

**Fix.** A `SignalWatch` attaches to each such process, passes its signals on, and notes those whose sender is not of the run. HUP, INT or TERM is the run's own doing if none came from outside, to the orphan or to any other leftover: a shell exits with its child's status.

**Tests.** In `LauncherTest`, `evenOneThatTakesLongToEnd` failed without it. The two after it keep the earlier fix.

**Cost and limits.** A thread for each process that outlives its program, and no debugger can attach to one. The old rule holds where `ptrace` is forbidden, and for a process that takes signals with `sigwait`.

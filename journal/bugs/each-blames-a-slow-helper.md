# `each` failed a run whose script had ended a slow helper

**Found by** an independent tester (a model). It came with [an earlier fix](each-misses-orphans.md), and the release passed it.

**How it showed.** A script ended its helper with `kill` and did not wait. The helper tidied up for over 3 s and exited with 143, and the run failed.

**Cause.** A status doesn't tell who sent a signal, or when. A JVM that an admin stops exits with 143 too, and its cut file must not be saved.

| Option | Verdict |
|---|---|
| Ignore 143 from a process with a handler | Saves the admin's JVM's cut file |
| Run again, and believe a repeat | A daemon that frees memory with SIGTERM repeats itself too |
| Have seccomp report the script's calls of `kill` | A reported call can fail with EINTR, as when `dash` gets SIGCHLD. It also needs `no_new_privs` |
| **Trace what is left once the program has ended** | Built, and **taken out again.** The others were judged on paper |

**The attempt** was `1a36dcd0`, and `2cf4ab5a` widened it. A tracer attached to each such process, passed its signals on, and noted their senders. That passed the slow helper, and failed a run whose helper an outsider had stopped.

**Why it is gone.** Linux drops a signal that a process ignores, unless the process is traced. So a child's end cut a blocked write short, and `python3 -u` lost the rest. A tester, a model, had a sound script save 7,405 of 100,000 rows with exit 0.
Traced programs' `epoll_wait` failed too, and AddressSanitizer refused to run. That is far worse than a run that fails, and no tracer can undo it.

**The bug is open.** `LauncherTest.evenOneThatTakesLongToEnd` is expected to fail, and `anOrphanIsNotTraced` keeps the tracer out.

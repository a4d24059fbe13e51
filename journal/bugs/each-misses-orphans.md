# `each` saved the file of a process that was killed, or had detached itself

**Found by** an independent tester (a model), with `each-saves-killed-compressor` and `each-misses-detached-process`.

**How it showed.** An `xz` outlived its shell and got SIGKILL, and the job saved its cut file. One that Python started in a new session, with an environment of its own, was not waited for, and its file was empty.

**Cause.** The namespace's first process collected orphans, so their status was lost. A run's processes were known by session, environment or a descriptor, and a program can drop all three.

**Fix.** The runner adopts the orphans (`Orphans`), and a signal that ends one becomes the run's status. Processes of `each` and `stream` are known by [a limit that they inherit](../whole-runs.md).

To count every signal would fail the many scripts that end with `kill $!`. So a signal counts only if Roost has seen the orphan before it came, or for one that the orphan handles, 3 s before. HUP, INT and TERM count only once the program has ended, since scripts stop their daemons that way. Plain exit codes don't count, since `tee >(grep x >file)` may rightly exit 1.

**Tests.** In `LauncherTest`: `aSignalThatEndsAnOrphanGivesTheRunItsStatus`, `whatAProgramLeavesRunningIsWaitedFor` and `aScriptMayKillItsHelperAsItExits`.

**Cost and limits.** Ten listings of `/proc` a second in a run, not one. A script that starts a daemon and later ends it with SIGKILL now fails.
An orphan that is killed within its first tenth of a second is missed. Where the hard limit on file locks is finite, only the session tells a run's processes.

**The fix broke `xz … & …; kill $!`,** which a later tester showed. `xz` raises the signal again, and while the kernel frees its memory it shows neither a signal nor a handler. So it passed for a sound orphan that was killed later. A process that is exiting now counts as dead, which `evenOneThatIsAlreadyDying` checks.
A helper that takes over 3 s to tidy up still fails its run, unless the script waits for it. To excuse it would also excuse a JVM that an admin has stopped, and a failure is the safer mistake.

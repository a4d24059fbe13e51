# `each` saved the cut file of an orphan that crashed, or that an outsider stopped

**Found by** an independent tester (a model), with `each-saves-crashed-orphan` and `each-saves-terminated-orphan`.

**How it showed.** The job exited 0 with half a file. One writer had died of SEGV, with a crash handler. Another got TERM from outside while the script was at its next step.

**Cause.** Any signal that an orphan handled was excused for 3 s, as if its script had sent it. And a request to stop never counted while the program ran, since scripts end their daemons that way.

**Fix.** A crash always counts, even if the orphan had not been seen. Orphans and their descendants are now traced from their first sighting, and not only [after the program's end](each-blames-a-slow-helper.md). A request to stop counts at any time if its sender is surely not of the run (`StopRequests`).

To count every orphan that has a file in `out/` open would have failed scripts that end a daemon whose log is there, and missed a writer that feeds a pipe.

**Tests.** In `LauncherTest`: `anOrphansCrashCountsThoughItHasAHandlerOrWasNotSeen` and `orAnOrphanThatIsStoppedFromOutsideWhileTheScriptGoesOn`. `aScriptMayEndAnOrphanThatIsWatchedAsItExits` guards the other side.

**Cost.** A thread for each living orphan. A traced process can't be debugged, or gain privileges from a setuid program.

**What can't be told.** A signal carries only its sender's id. Under `worker.confine=full`, an outsider's is 0. At the other levels, an admin's `pkill` that has already exited looks just like the script's own, which is a sound run. So that is missed while the program runs, as is a request to an orphan in a container of its own, or to one that takes signals with `sigwait`.

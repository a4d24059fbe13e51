# `each` saved the cut file of an orphan that crashed, or that an outsider stopped

**Found by** an independent tester (a model), with `each-saves-crashed-orphan` and `each-saves-terminated-orphan`.

**How it showed.** The job exited 0 with half a file. One writer had died of SEGV, with a crash handler. Another got TERM from outside while the script was at its next step.

**Cause.** Any signal that an orphan handled was excused for 3 s, as if its script had sent it. And a request to stop never counted while the program ran, since scripts end their daemons that way.

**Fix.** A crash always counts, even if the orphan had not been seen. `LauncherTest.anOrphansCrashCountsThoughItHasAHandlerOrWasNotSeen` shows it.

**The request to stop is open,** and `anOrphanThatIsStoppedFromOutsideFailsItsRun` is expected to fail. Tracing orphans told the sender, but [cut sound programs' writes short](each-blames-a-slow-helper.md), and was taken out.
To count every orphan that has a file in `out/` open would have failed scripts that end a daemon whose log is there, and missed a writer that feeds a pipe.

# A paused worker failed a job of `each`

**Found by** an independent tester (a model), with `paused-worker-fails-each`.

**How it showed.** SIGSTOP for a second gave "status 147". A program that got SIGTERM had no second try.

**Cause.** Under `set -m`, bash's `wait` returns when a child stops. And only SIGKILL counted as the machine's doing.

**Fix.** Job control is on only for the fork. Every signal but those of a program's own mistakes gets another try, and so does a program that is stopped or hangs on a disk until its time-out, or whose folder could not be set up.

**Test.** `LauncherTest.aPauseIsNoFailureOfTheProgram`, `EachTest.aProgramThatIsEndedFromOutsideGetsAnotherTry`.

**Cost.** A script that exits with such a status by itself, as 143, is tried four times, and then fails the job at once.

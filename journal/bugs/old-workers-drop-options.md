# Workers of an earlier release dropped a job's options

**Found by** an independent tester (a model), with `min-cases-ignored-during-upgrade`.

**How it showed.** During the upgrade, `scan --min-cases 100` exited 0, and tested diseases with 23 cases. `fit --no-loco` was ignored too, and `--hard-calls` failed the job.

**Cause.** A job's options travel as arguments, which no format's mark covers. Each command had to remember to ask for a format, and some did not.

**Fix.** Every submission compares the options that were given with a list of those of each release, which was made from the releases' `--help`. It is refused while a live worker's release lacks one. An unlisted option needs this build, so forgetting the list is safe.
A field that an older leader doesn't know was refused already.

**Test.** `ReleasedOptionsTest`.

**Cost.** One more call for a job with a recent option. Such a job waits for the last worker's upgrade, though half of them would do.

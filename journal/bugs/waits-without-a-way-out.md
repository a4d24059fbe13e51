# Two waits of a job had no way out

An independent tester (a model) found both by reading. They were then shown in unit tests, but not on a real cluster.

**A high job's reducer waited for a low job's.** A home gives each reader memory for its merge, and gets it back only as fast as that reducer reads. `HomeMemory.awaitMerge` knew no priority.
A reader that outranks all others now gets a small share at once, so merges can exceed their memory by two such shares. Test: `HomeMemoryTest`.

**A follow-up's stalled finisher got no backup.** Its check, join and finisher belong on one worker, and backups were looked for only there. They now go wherever the task can read its input.
Test: `SuccessionTest.aFollowUpsFinisherThatStallsOnItsSeatIsBackedUpElsewhere`.

**Left as it is.** A task that is alone in its runner uses up a try if the kernel kills that. The worker can't tell whose memory was the cause, and without the charge a task that exhausts the machine would run for ever.

Such a kill [no longer costs a try](killed-runner-costs-a-try.md).

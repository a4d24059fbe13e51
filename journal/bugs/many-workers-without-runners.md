# Eight workers without runners failed a job that others could run

**Found by** the project's own review, and listed as a known issue.

**How it showed.** With 43 of 44 workers unable to start runners, a job failed at the eighth. So did one whose only sound worker was down or cut off.

**Cause.** [An earlier fix](one-bad-worker-fails-job.md) took eight for a broken installation, since a task paused up to 6 s before each further worker. It also looked only at the workers that were in service just then.

**Fix.** The job fails only if every worker has failed it, also those that are cut off, and the leader has lost none. A task doesn't pause after a worker that is new to the list.

**Tests.** `SickWorkersTest.aJobGetsPastAnyNumberOfWorkersWithoutRunnersWithoutPausing` and `aJobWaitsForTheOnlySoundWorkerWhileThatIsDownOrCutOff`.

**Cost.** On a broken installation with a dead worker, a job waits and says why, where it failed. A new leader knows only the workers that have reached it.

# A home with starved cores or a congested link held a job until it died

**Found by** the run on 600 workers, and brought to one machine by an independent model tester (`overload`).

**How it showed.** With 300 busy processes on one worker's core, a sort said "Map output is still arriving" for minutes. It took 167 s, and 15 s with that worker dead. A flooded link did the same, and `roost status` named nobody.

**Cause.** The gauge of the cores ignores a busy machine on purpose. The scheduler judged a home only by its running reducers, and none starts before its records have arrived.

**Fix.** A worker measures how long it waits for a core, and homes say how much they have pulled. Both are evidence for [the job's one verdict](../one-verdict.md).

**Tests.** `VerdictsTest`, `CoreWaitsTest`, `SpeedsTest.coresThatOtherProgramsTakeAreNamedUnlessAllMachinesAreAsBusy`.
The tester's sort now takes 9 s, and 13 s with the worker dead. With its link of 20 Mbit/s flooded it takes 10 s, against 8. One run each, on four cores.

**Cost.** One more thread in a worker, which wakes five times a second. A home that is still pulling when the maps end sends a message a second.

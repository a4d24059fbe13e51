# The fault `flip-blocks` reran up to all of a scan's maps

Found by the project's own review.

**Cause.** The fault flips a bit in every kept run and log. Maps adopted without anything being read, so the damage showed only when the reducers met it in the runs, and the homes then in the logs. By then every map was done.

**Fix.** Before a map adopts from a log, its source verifies up to 8 MiB of it, once a job. The first attempt then decodes what is damaged.

**Left.** Damage that comes after the adoption, or lies further into a long log, still reruns the maps that adopted from that log, once each, and only if a run is damaged too. Verifying whole logs would double what a later night reads.

**Why 100% is a ceiling, not a near miss.** The fault damages both copies of every map's output, so if it strikes between the adoption and the reduces, each map must run again. A map that runs again adopts nothing, so
it reads no file that the fault has damaged, and has no cause to run a third time. To rerun fewer, homes would have to salvage the sound blocks of a damaged run. That was not tried.

A later check of the code found that this holds on two conditions. No worker is lost meanwhile: a map that runs again for that reason may adopt, and so meet a second damaged log.
And the fault has been through all workers before a rerun has written its log: it lists one worker's files at a time. One damaged piece costs no more than it must: a run is pulled again from the logs and reruns nothing,
and a log reruns its map only if a home still needs it.

**Test.** `KeptMapTaskTest.theCellsOfADamagedLogAreMappedByTheFirstAttempt`. **Cost.** A later night reads up to 8 MiB of each log that it adopts from.

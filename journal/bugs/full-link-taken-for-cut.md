# A job took a full link for a cut

**Found by** a run on 600 workers.

**How it showed.** A first night went on without all six workers of a machine whose link was full of analysts' reads, though the leader never called them cut off. It also dropped a weak machine's workers, which the leader had called so for 0.3 to 5 s at a time.
Their maps ran again, and the last ended at 113 s, where nine tenths had at 85.

**Cause.** Any two reports of one link, 2 to 10 s apart, made a cut. The job then also dropped every other end of a reported link, and whoever the leader blamed at that instant. Among 360,000 links that is soon met.

**Fix.** Reports count only while they follow each other. A link, or the leader's verdict, must last for as long as slowness must, which is 8 s on 600 workers. A link that the leader doesn't confirm must last three times as long.
The next run had a machine that really was sick, whose workers were cut off on and off, and were dropped one by one over 100 s. So breaks of up to 5 s don't end the leader's verdict, and a machine that a job has once found sick gets no further doubt.

**Test.** `SlowWorkersTest.aSourceThatAHomeFailsToReachForAWhileKeepsItsOutputUnlessTheLeaderFindsItCutOff`. It was not shown on real processes, and why those pulls failed is not known.

**Cost.** A real cut holds a job 8 s longer on 600 workers, and 29 s on 2,000. Under 68 workers it takes as long as before, and a full link can still pass for a cut if it fails a home for 3 s on end.

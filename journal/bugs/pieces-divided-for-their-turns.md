# Pieces that waited their turn were divided

**Found by** [the real night on eight machines](../real-night-with-lanes.md), where a death cost more than in the release. The cause was read from its timelines by a model.

**How it showed.** The night without a fault ran 192 fragments for 1,090 slot-seconds, a tenth of the tests, and mended no piece from them. With a death it ran 222 for 1,756.
Fragments took slots from the dead worker's pieces, and made other machines fit a contig's models. One piece was stopped at 216 s for its fragments, which ended at 277.

**Cause.** A scan's reducers take turns at all of a machine's cores, the oldest first. The scheduler took each for having a core of its own. So a young piece's slow start was projected to its end, and a machine with one piece on eight cores had seven idle slots.

**Fix.** A piece is overdue once it has really worked twice the usual time. A projection counts only if all of the job's reducers on that worker seem as slow. Runners say how many cores they keep busy, and a division needs idle cores, not slots.

**Tests.** `PiecesAwayTest.aPieceThatWaitsItsTurnAtTheCoresIsNotDivided` and `slotsAreIdleOnlyIfTheirCoresAre`. The night was not run again.

**Cost.** One dear piece among usual ones is divided later. The simulated night with a crowded region takes 330 s for 328 on 12 workers. On 600 it was not measured again.

## What remains of the tail

I had expected the pieces' length to be the cause. The timelines show the models instead. A machine's first piece of a contig takes about 50 s longer than its later ones, and the dead worker's contigs are new to every other machine.
Its partitions were ready again 20 s after it was given up. Their pieces then took 35 to 85 s at new homes, and the night's last took 104 s, on a machine that seems to have had two contigs to fit.
Meanwhile those machines used five or six of their eight cores. The night without a death has the same tail, from pieces that went to helpers.

Shorter pieces would not help, since each helper must fit the models too. That cost doesn't grow with the rows, so it is about 1% of a real night. Sharing fitted models between machines would remove it, and was not tried.

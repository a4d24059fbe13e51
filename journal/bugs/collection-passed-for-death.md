# A collection on a starved core passed for a death

**Found by** an independent model tester (`overload`), after the run on 2,000 workers lost swamped machines' maps.

**How it showed.** 300 busy processes started on a worker's core amid the maps. The leader gave it up as silent, and it was back after 12 to 15 s.

**Cause.** A collection stops every Java thread, also the one that answers pings. It needs some tens of milliseconds of a core, which that worker got in 11 to 14 s.

**Fix.** Each heartbeat says how long the worker has lately waited for a core. Jobs bear a silence of 300 such waits, if that is over the usual 3 s, and 30 s at most. So nothing changes below a wait of 10 ms.
Storage still calls it silent after 3 s, since copies must not be counted on for longer.

**Rejected.** Answering pings from another process, or from native code: that would also answer for a JVM that is stuck for good. A concurrent collector costs every sound worker memory and cores, and its pauses too wait for the core.

**What it doesn't change.** A job still maps again what a worker is far too slow to serve. In the tester's case it does: the worker is no longer given up, but 3 or 4 of 12 maps ran again, since it would have sent them at a thirtieth of the usual speed or less.

**Test.** `StrainTest.aWorkerWhoseCoresAreSwampedMayBeSilentForAsLongAsACollectionThenTakes`.

**Cost.** The death of a machine that was swamped is found up to 27 s later, and its process's exit up to 4.5 s later.

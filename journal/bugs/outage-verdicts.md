# A rack's excuse outlasted its outage, and a large commit hid an outage

**Found by** the design review, and shown by an independent model tester (`verdicts`).

**How it showed.** Two workers died in their rack's hiccup of 2 s, and a last copy waited 65 s for its repair. While a large upload was in the log, a rack that was silent for 6 s was given up by the scheduler.

**Cause.** Only a worker's own report ended its excuse. And only the thread that logs the leader's upkeep weighed reports, so it missed the 1.5 s in which an outage must be noticed.

**Fix.** Health is weighed on a thread that logs nothing. At each look it asks whether the rack is back: no worker has returned for 5 s, and either at most two are away, or as many are back without a restart as are away.

The first rerun still waited 120 s, by another way. The hiccup had not passed for an outage, and the workers' return began a `Comeback`, which holds all repair. That now ends 5 s after all but two are back, unless one of them had restarted.

The other rerun found the outage, and then gave up one worker whose report came back before its session. Jobs now give it 5 s for that.

**Rejected.** Ending every comeback so: the last two machines of a slow start had their groups moved. Ending the excuse once half of the rack is back. After a power cut machines boot at their own pace, and the slower half would have its groups repaired.

**Tests.** `OutagesTest.twoWorkersThatDieInAnOutageAreALossOnceTheRackIsBack`, and `ProposerTest.aRacksOutageIsFoundWhileUpkeepWaits`.

**Cost.** Reports are weighed twice in a tick. The last two machines of a rack to boot may have their last copies repaired.

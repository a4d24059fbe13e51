# A stand-in on a holder's machine counted as a third copy's keeper

**Found by** an independent tester (a model), by reading.

**How it showed.** In a test of the leader, one holder died while another was briefly away, and the stand-ins were chosen on the latter's machine. After its return, all blocks had copies on two machines until the slower move of the whole group ended. Health counted them rightly.

**Cause.** Whether a part had enough stand-ins was judged by counting workers.

**Fix.** It counts their machines, without those of whole holders.

**Test.** `StandInsTest.aStandInOnTheMachineOfAHolderThatComesBackGetsAnotherBesideIt`. It was not shown on a real cluster.

**Cost.** In that case, one more copy of the part for a while.

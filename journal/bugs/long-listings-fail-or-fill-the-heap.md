# Hundreds of long listings failed, and slow ones filled a node's heap

A tester, a model, began 500 long listings at once, and many failed. Another found that with thousands of slow readers a metadata node's heap filled, and the leader changed.

**Cause.** A listing took a turn for each page, and was turned away after 10 s in line. It then had to start again from its first entry, since its snapshot was gone. While a reader was slow, the node held a page of 256 KiB for it, and several times that as objects.
The audit trail, the trash, timelines and the counts of `status` and `fsck` took no turns at all.

**Fix.** A listing that has begun keeps its place in line, and sends an empty page every 2 s meanwhile. A node has 64 large pages, and a listing that gets none makes pages of 4 KiB. It gives up its seat among the look-ups with its first page. The other long requests take the same turns.

**Tests.** `FairGateTest.workThatHasBegunKeepsItsPlaceHoweverLongItWaits`, `ListingTurnsTest.slowReadersHoldFewLargePagesAndHoldUpNobody` and `PlacesTest.aStreamThatWaitsForItsReaderHoldsNoSeat`. The other requests' turns have no test of their own.

**Cost.** Beside 64 slow readers, a listing sends more and smaller pages.

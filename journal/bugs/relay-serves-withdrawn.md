# A withdrawn analyst was served through a relay

**Found by** an independent model tester, by reading (a lead in `guards`). It was shown with two servers in one process, not on a cluster.

**Cause.** The leader took a relaying member's word for the caller. A member that had not restarted since the withdrawal still vouched for her.

**Fix.** The leader checks the relayed identity against its own list.

**Test.** `DetourTest.theLeaderRefusesAnAnalystWhoseWithdrawalTheRelayHasNotHeardOf`. **Cost.** None.

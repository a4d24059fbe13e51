# A deposed leader could make the next one see a loss that never was

**Found by** an independent model tester (`core9`), by reading. A unit test showed it.

**How it would show.** After an ordinary election, running jobs fail with "The metadata lost changes", and deletion is held.

**Cause.** A heartbeat's answer told the state's last index. A node hears of its term's end on another thread than the one that applies the next leader's entries, so that index could be of the next term.
A worker's first report then showed the new leader a later index than it had inherited.

**Fix.** A leader tells the last index only if the last command is of its own term, and otherwise the one that it inherited. The same goes for witnesses.

**Test.** `IdsTest.aDeposedLeaderTellsNoIndexOfTheNextTerm`. **Cost.** None.

**Again, from a lead that the guard may be made late.** A node can be deposed between its election and the making of its guard. What it "inherited" was then of the next term. Now a leader whose log has a later term tells no index.
Test: `IdsTest.norDoesOneThatIsDeposedBeforeItHasTakenOffice`.

The lead's other half, that a late guard hides a loss, is no bug by reading. Every command passes through a `Term`, so a process logs none before its first guard, and a guard is made once in a term.
Only a request left over from the same node's earlier term can come first. That node is then the second leader since the loss, to which a later index need not show anyway; a recovery or a lost era holds deletion without any index.

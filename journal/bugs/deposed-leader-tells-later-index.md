# A deposed leader could make the next one see a loss that never was

**Found by** an independent model tester (`core9`), by reading. A unit test showed it.

**How it would show.** After an ordinary election, running jobs fail with "The metadata lost changes", and deletion is held.

**Cause.** A heartbeat's answer told the state's last index. A node hears of its term's end on another thread than the one that applies the next leader's entries, so that index could be of the next term.
A worker's first report then showed the new leader a later index than it had inherited.

**Fix.** A leader tells the last index only if the last command is of its own term, and otherwise the one that it inherited. The same goes for witnesses.

**Test.** `IdsTest.aDeposedLeaderTellsNoIndexOfTheNextTerm`. **Cost.** None.

# A moved metadata node was not found after a full stop

**Found by** two independent model testers (`power`, `operator`).

**How it showed.** After `meta replace` and a power cut, four nodes waited for the fifth at its old address. And a node that was moved back to its first address, by all files, was never sought there.

**Cause.** A node's address came from the applied state, which a power cut sets back, and which nothing replays without a leader. An address that had once been retired was overruled for good.

**Fix.** A node without a leader goes by the moves in the best log that it hears of, applied or not (`Whereabouts`). Flushing the state after a move would not have covered a node that had only logged it, or that starts empty.
A node at a retired address is accepted if its folder has the move that retired it, or is empty. The replaced node's own folder has neither, and stays out. The new leader logs the move back before it admits anyone.

The new test found two faults in the first attempts: a node stood before it knew its own address, and an address was not held fast while the old move was replayed.

Three small faults were fixed with it. `status` and `can-stop` took an answer for that of the node that the file lists at the address, and now go by the name that it gives. `status` exited 0 when the leader didn't list the workers.
And a node that was cut off advised `meta recover` while a leader existed, which the project's own review had noted.

**Tests.** `MovedMemberTest`, `AdmissionTest.aMemberThatIsCutOffAdvisesNoRecovery`.

**Cost.** A start reads the entries that its state lacks once more.

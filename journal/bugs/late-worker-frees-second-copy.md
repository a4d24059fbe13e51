# Workers that missed a resume deleted two of a file's three copies

**Found by** an independent model tester (`core11`).

**How it showed.** Two of three workers were replaced after a backup. The metadata was restored, and resumed with `--anyway` while the two new workers were down.
They started, and deleted their copies long before repair had made others. The third machine was then lost, and the file with it.

**Cause.** [The earlier fix](late-worker-frees-moved-group.md) had a worker outside a group keep only the blocks that no member serves. One served copy made all others garbage.
One copy also [ends the hold on deletion](slow-start-holds-deletion.md), so a holder that came last had the same effect.

**Fix.** In a group that is older than the last resume, the manifest marks each block that fewer than three machines serve, and workers outside keep its live ranges.
If the group's last copy goes meanwhile, deletion is held and another resume brings theirs back. The mark is the same field on the wire, renamed `scarce`.

**Rejected.** Holding all deletion until no block is under-replicated: with one of three workers down, no purged byte would be freed. The kept copies need no hold.
Asking for three copies in every group: only a resume can leave a real holder outside its group, and elsewhere old copies would take the room that repair needs.

**Test.** `RelocationTest.outsidersKeepABlockUntilThreeServeItOnlyIfItsGroupIsOlderThanAResume`.

**Cost.** In such groups a former holder, or a joiner whose move was cancelled, returns its space only once the block has three copies again.

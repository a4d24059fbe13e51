# A leader that died early hid lost changes from the next

**How it showed.** In the simulation. All five metadata nodes started on old folders, workers registered, and the leader died before they had reported. The next leader saw no loss, so workers freed the bytes of the lost files before any admin had given them up.
On processes, six refused removals and a change of leader before the workers started hid a lost file just as well. With the fix, that run holds deletion.

**Cause.** A loss shows when a worker knows a later index than the leader inherited. Any entry of the first leader moved that index on.

**Fix.** Workers are told of an index that stands still at the start of each term, until they have reported. See [lost metadata](../lost-metadata.md#a-leader-that-dies-early).

**Test.** `IdsTest.aLeaderThatDiesBeforeTheWitnessReportsHidesNoLoss`, and the `loss` scenario, which now deposes such leaders and failed 25 of 600 seeds. **Cost.** At most one more entry in each term.

# A site without a member in the draw gave a wrong Z

**Found by** an independent model tester, before any release had [the draws](../case-control-tiers.md).

**How it showed.** Z = 4.70 for a true −1.03, at a variant of one site in 88, most of whose controls had no call.

**Cause.** A small site expects about four members in the first draw, so one in a hundred has none. Its uncalled samples were then never taken out, and the error figure, which comes from the members, saw nothing.

**Fix.** Each draw is held against the disease's exact information. It is used only if, in every level and direction, the members drawn by chance hold a quarter of what they stand for. Counting the sure members too was not enough: they can all be uncalled. A row also checks each level's estimated weight against its exact count of calls.

**Test.** `TiersTest.allelesOfASiteWhoseControlsAreMostlyUncalled`.

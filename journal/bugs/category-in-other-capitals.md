# A category in other capitals left its mask

**Found by** an independent tester (a model).

**How it showed.** 13 of 23 annotations said `LOF`, and the mask `LoF`. Those variants left the test uncounted.

**Cause.** Categories were compared byte for byte.

**Fix.** They are compared as a covariate's levels are, and variants whose category is in no mask are counted.

**Test.** `NamesOfVariantsTest.categoriesAreComparedAsLevelsAre`.

**Cost.** Categories can no longer differ only in their capitals.

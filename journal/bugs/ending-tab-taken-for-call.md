# A tab that ends each line hid a lost column

Found by an independent model tester (`inputs2`).

**How it showed.** The record was read with its samples shifted. No release had this fault.

**Cause.** Once such tabs were accepted, the first could pass for the last sample's empty call.

**Fix.** The header remembers how many tabs end it, and an empty last call must be followed by as many.

**Test.** `FileRulesTest.aTabThatEndsEveryLineIsNoCall`. **Cost.** None.

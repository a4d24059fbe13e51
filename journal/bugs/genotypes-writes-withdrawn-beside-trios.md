# A few trios in a file let a withdrawn person be written

**Found by** an independent tester (a model).

**How it showed.** A file had 60 unrelated people and four trios numbered 1, 2 and 3. One of the 60 was run again on another plate, and withdrew. `roost genotypes` wrote her second run.

**Cause.** Once over a tenth of a file's samples numbered a family's members, the whole file was judged so. `Namesakes` compared none of its IIDs, and `Families` took each for several people's.

**Fix.** `Namesakes` passes over only the IIDs that many share. `Families` trusts only the FIDs that have such a member.

**Tests.** `WhoIsWhoTest.triosInHerFileHideNoSecondRun` and `norDoTheyMakeTwoPeopleOfHer`.

**Cost.** A member's number that only one or two families of a file reach is now compared like any IID, so a list that parts it needs some common variants.

**Left.** An IID that such a file has three times or more still passes for a member's number.

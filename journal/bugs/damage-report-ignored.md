# Damage that was met during another repair was not repaired

Found by an independent model tester (`deletion`).

**How it showed.** A second bad frame was first read while its block's first was being mended. Fifteen more reads changed nothing, and `fsck` said healthy.

**Cause.** A report on a block that counted as damaged asked for no round, and the mend under way covered another range. Later reports were taken for repeats.

**Fix.** A round that ends with reports left over asks for the next. More than 16 reports on a block, of which the rest used to be dropped, now make all of it suspect.

**Tests.** `GroupStateTest.damageThatIsMetDuringAMendOfTheSameBlockBringsAnotherRound` and `noReportOfDamageIsDroppedHoweverManyABlockHas`.

**Cost.** None.

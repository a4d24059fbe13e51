# A stray full stop made a level, and full-width digits a contig

Found by the project's own review.

**How it showed.** `North.` was fitted beside `North`, and a batch on a full-width 1 got rows of its own.

**Cause.** Any text is a legal level or contig.

**Fix.** Both are refused, since joining them would be a guess.

**Test.** `ChoiceTest.refusesALevelWithAndWithoutAFullStop`, `FileRulesTest.refusesAContigInFullWidthDigits`. **Cost.** None known.

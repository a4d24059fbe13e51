# pandas' default column names were refused

Found by an independent model tester (`inputs2`).

**How it showed.** A table headed `sample,0,1` was said to have no header. No release had this fault.

**Cause.** Only whole numbers from 1 passed for names.

**Fix.** Names that count up from 0 pass too.

**Test.** `ChoiceTest.takesColumnsNumberedFromZeroForNames`. **Cost.** None.

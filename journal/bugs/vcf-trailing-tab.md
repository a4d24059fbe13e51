# VCF lines that end in a tab were refused

Found by an independent model tester (`inputs`).

**How it showed.** Files that bcftools reads failed for their number of columns.

**Cause.** The empty rest counted as a column.

**Fix.** Tabs after the last column are ignored, in the header too. Any text after them is still an error.

**Test.** `FileRulesTest.acceptsLinesThatEndWithTabs`. **Cost.** None.

# Codes for missing were fitted as numbers

**Cause.** Only -9 meant missing. A trait with -999 was fitted as it stood, and a disease with -1 and -3 for "no answer" got a linear test.

**Fix.** `SuspectCodes` refuses such a phenotype or covariate, and `--missing-code` and `--numbers` are the ways out.

"Far" goes by counts. Distance in standard deviations would refuse any log-normal trait that passes through 999. A gap beyond the range would miss 999
beside one typing error, or beside a survey's 777 and 998. So a number of nines is a code if no ordinary value is a quarter as far from the median,
or if it occurs three times as often as the ordinary values that are half as far, plus three. -99 and below is also a code where nothing else is that negative.
Beside such a code, found or declared, far numbers like 777 and 998 are named too: a model tester followed the first version's advice, and got a false hit from those.
A code inside the range of the values, such as 9999 among incomes, is not found.

**Test.** `MissingCodesTest`, and the case `codes-for-missing-in-phenotypes`.

**Cost.** A sound score of -1, 0 and 1 now needs `--numbers`.
Of 5,100 generated columns with 60 to 300,000 rows (log-normal, Pareto, counts, zero-inflated, capped at 999), the rule for nines refused one, which was capped.

# Which case/control rows are fitted in full

A shortcut judges itself, by an error figure that covers only what was foreseen. Wrong rows have passed such figures in over ten ways. So `Shortcuts` has one rule for single variants and genes: a P of 1e-5 or less comes from the full fit.

## Options

| Option | Why not, or why |
|---|---|
| Every row with \|Z\| of 1.95 or more | One null row in twenty would cost 1.4 s, which makes a scan a hundred times slower |
| The same only with few cases, or beside a group without cases | As slow for most of a phenome. Of about 3,500 variants and 1,600 burdens that shortcuts gave in the tails of hard designs, none used over three quarters of its accuracy |
| From 1e-4 on | It adds a fifth to a scan without any true hit |
| From 1e-5 on | Chosen. It covers what gets reported, and adds 2% to such a scan |

A hit that a shortcut takes for a dull row would still escape. A tester had seen 14 burdens and 2 variants with a wrong BETA, but kept no script. No sweep reproduced those, before or after this change.

## Cost

One core's time for a row, with 500,000 samples, 20 covariates, 5% cases and 1% missing calls. Old and new ran alternately, on three cohorts and a busy machine.

| Row | Before, ms | After, ms |
|---|---|---|
| Null | 0.86, 0.70, 0.72 | 0.77, 0.61, 0.74 |
| Hit | 9, 17, 12 | 1,342, 1,385, 1,559 |

So 10,000 hits add four core-hours. Hits lie together, and the task that has a region such as the HLA can take hours longer than the others.

## The sweep

`AccuracySweepTest` holds variants and burdens to fits that share no code with the scan. Before the fixes, 61 of 150 designs of up to 4,000 samples had a miss or were refused. After them, 599 of 600 passed, and in the last [the reference was wrong](bugs/haploid-half-step.md). With `-Dsamples=500000 -Dvariants=10`, all 157 rows of eight designs of 280,000 to 500,000 samples passed. The reference is too slow for many more.

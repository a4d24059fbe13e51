# Recessive and dominant tests

**Problem.** Biobanks run them beside the additive test. They must have its accuracy and speed, on calls and on probabilities, without a second set of kernels.

## Decisions

With a dosage d and a chance h of having one copy, twice the chance of the class is d − h for a recessive allele and d + h for a dominant one. And h is the same for REF and ALT. So the reducer turns each piece into one in which all samples are homozygotes, as on Y, and the kernels get that.

| Question | Choice | Other options |
|---|---|---|
| Where to recode | In the reducer, after the join | In the maps, which would decode the calls again for each test. Also, only the join knows which allele is ALT, and it compares frequencies |
| 0 and 1, or 0 and 2 | 0 and 2, with BETA doubled. The kernels then count the smaller class, and enumerate it if it is small | With 0 and 1, a class of 255 among 262 got the saddlepoint's 0.084, where the exact P is 0.054 |
| What is kept of probabilities | The dosage, and h as a second piece, under a name of their own | Keeping h for every scan would make all additive nights pay |
| Rounding | The chances of none and of two are rounded, and d and h come from them | Rounding d and h apart leaves noise where nobody can be homozygous, and that would be tested |
| `A1_FREQ`, `--min-maf`, `--hwe`, `INFO` | Of the allele, so the variant is joined twice | Of the class. Exports would then call that an allele's frequency |

## Checks

6,000 samples and 400 variants, half as VCF and half as BCF, against least squares, score tests and Firth's fits in numpy. That was for both tests, on calls and on GP, and with `--condition`. Linear rows agreed to 5e-6. Z used at most 0.21 of its tolerance, and Firth's BETA 0.12.

## Costs

Jobs' seconds for 100,000 samples and 20 linear phenotypes, with three workers on three cores, in two warm runs each:

| From kept genotypes | Additive | Recessive | Dominant |
|---|---|---|---|
| 12,000 variants as calls | 3.4, 3.0 | 2.7, 2.9 | 3.1, 3.4 |
| 2,000 as BGEN | 1.8, 1.5 | 1.9, 1.8 | 2.5, 2.1 |

A first night of one phenotype on that BGEN takes 2.3 to 2.6 s, and 3.3 to 3.7 with the recessive test. Reading every sample's probabilities a second time took 27 ns a call, so now only those with a dosage between 0 and 2 are read again. A BCF with GP or HDS is read through its text, which was not timed.

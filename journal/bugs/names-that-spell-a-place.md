# A name that is one variant's place and another's ID

**Wrong answer.** A liftover moves variants and leaves their IDs, which often have the form `CONTIG:POS:REF:ALT`.

| Option | What happened | Now |
|---|---|---|
| `--condition` | If all names spelt places, only those positions were read. The variant at that place was taken silently, and an ID with no variant there was refused as unknown | All that is kept is searched, and a name of two variants is refused |
| `--sets` | Both variants joined the set | The name is refused. An ID that spells its record's own position still names all alleles of that record |
| `--extract` | Both variants are tested, each in a row that shows its place and ID | Unchanged, since each row is right |

**Tests.** `ConditionTest.anIdMayLookLikeAnotherPlace` and `anIdOfAnotherBuildIsFound`, and `GeneRulesTest.aNameMayNotBeOneVariantsPlaceAndAnothersId`, all seen failing.

# One identity for a variant

**Problem.** Sets, annotations and `--condition` took a variant's names from its printed row. `--extract` took them from its records, by another rule. Neither knew whether REF was a guess, or which ALT an ID belonged to. Independent testers (models) showed six wrong results from that.

**Choice.** `VariantIdentity` is made from the joined records: the place, whether any batch knows REF, and every batch's IDs. It gives each name the allele that it means. Where variants at one position claim the same name, the best claim wins: a known place or an ID that spells the variant, a guessed place, another ID, a turned place, and last the ID of a record without ALT. What still names two variants is found where all matches meet: in the set's reducer, or in the finisher of `--condition`.

**Options that were weighed, and not built.**

| Option | Why not |
|---|---|
| Let the maps mark records that have several ALTs | The same cohort after `bcftools norm -m-` has the same ambiguous IDs, and no such mark |
| Pair `rs1;rs2` with the ALTs in order | VCF promises no such order |
| Refuse an ambiguous ID at its position | Shortening moves one ALT of `AT>CT,AG` to the next position, and perhaps to another reducer |
| Print the rarer allele as ALT | It changes single rows and stored models, and depends on the samples chosen |
| Turn indels for a name too | `C>CA` turned round is another sound variant |

**Limit.** A reducer's note says which of the first two million distinct names of `--extract` matched, and only how many of the rest. In a longer list, an ID that matches in two reducers can hide one unmatched name from the count. The rows are not affected.

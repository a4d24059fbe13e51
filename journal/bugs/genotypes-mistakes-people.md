# `roost genotypes` wrote withdrawn people, and doubled or merged others

Found by an independent tester (a model): `genotypes-writes-removed-people`, `genotypes-writes-each-person-twice`, `genotypes-takes-two-clinics-for-one` and `genotypes-refuses-a-fam-beside-its-vcf`.

**How it showed.** With a VCF of `P100_P100`, five withdrawn people were all written. Beside a file of `P100`, 60 people became 120. Two clinics' 120 became 60, or were refused.

**Cause.** The command took a VCF's whole name for the IID, and an IID for a person. It then dropped the FIDs that would have matched the joined names.

**Fix.** [People are told apart by their names and variants](../who-is-who.md), and what stays unclear is refused. Lists find PLINK's joined names in every command.

**Cost.** Files that give most people other FIDs, and share no variant, are now refused.

**Tests.** `WhoIsWhoTest`, `CohortSpellingsTest`.

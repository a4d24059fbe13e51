# A link defeated `import --exclude`

**Found by** an independent model tester (`clients`: a lead).

**How it showed.** With `latest -> b2`, the excluded `b2` was stored as `latest`.

**Cause.** Only names were compared.

**Fix.** `Exclusions` compares real paths, and the identities of folders and hard links. A name that only shares content with something excluded may be wanted, so it is reported, not passed over in silence.

**Test.** `ImporterTest.whatIsExcludedComesInByNoOtherName`.

**Cost.** With exclusions, the excluded trees are listed once, and each entry's real path is looked up.

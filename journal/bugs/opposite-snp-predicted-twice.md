# A model's weight was applied to both A/G and G/A

**Wrong answer.** `--model` lets a SNP with REF and ALT swapped stand in for the model's, since a later batch may show that PLINK had guessed the other REF.
Where the cohort had both as separate variants, both got the model's number, and new samples' predictions added both.

**Fix.** `NewCalls` holds a stand-in until its position ends, and drops it if the model's own variant was there.

**Test.** `NewSamplesTest.aSnpStandsInForItsOppositeOnlyWhereThatIsAbsent`, seen failing.

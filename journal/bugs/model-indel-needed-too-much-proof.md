# New samples still took the mean at some indels that were turned round

**Found by** an independent reader of the journal (a model), and the second fault by a tester (a model) who read the code.

**How it showed.** A new PLINK batch had a model's indel with REF and ALT swapped. Its samples took the mean there, with a warning, if the two arrays named it differently, if the batch had under 30 samples, or if it was of another ancestry. Apart from that, a new sample with a date for an age got a prediction that was silently cut off at about 214 standard deviations.

**Cause.** Any two IDs that differed were taken for two variants, and the frequency had to be measured well and to fit closely. New samples' predictions skipped the limit that stored ones have.

**Fix.** Only two rsIDs tell variants apart. A small batch is judged by its own wide error. With a shared ID, the frequency may differ as between continents. A prediction beyond the limit is refused, with the sample's name.

**What is left.** With two rsIDs, or a frequency that contradicts the model's, the evidence says that it is another variant, so the mean and the warning stay. Trusting a shared rsID alone was rejected: a repeat's insertion and deletion have the same one.

**Tests.** `NewSamplesTest.anIndelThatIsTurnedRoundKeepsItsWeight` and `refusesANewSampleWhosePredictionIsOutOfAllRange`.

**Cost.** In a batch of a few samples, the opposite indel of a repeat can be taken for the model's, if that batch lacks the model's own.

# A region's scan didn't say that new samples lost the model's indels

**Silent loss.** The scan leaves out a provisional indel whose direction is doubtful, as when its ID differs from that of a batch with true REF alleles. New samples in that batch then take the mean in their predictions.
Only the scan's last stage counted such indels, and only inside `--region`. So a scan of chromosome 2 reported none, where 66 had been left out on chromosome 1 and its rows had changed.

**Fix.** The stage that reads the new samples' calls keeps its own count of them, and the summary warns.

**Test.** `NewSamplesTest.aRegionsScanWarnsOfAModelsIndelThatWasLeftOutElsewhere`, seen failing.

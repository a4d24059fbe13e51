# A rolling restart started a repair

**Found by** `ChangingAClusterTest`, once, on a very busy machine.

**How it showed.** A restarting worker had been silent for a second when two of its groups were copied. The manual said that no repair starts within the repair delay.

**Cause.** By the code, only a job or an upload that waits for its third copy can do that, which is meant. Scans were running, but the log did not say why the repair began.

**Change.** The log and the manual now name that case, and the test forbids every other repair. **That is a weaker promise than before.**
Both can't hold: output needs three live copies, so without the repair every death would hold up the end of a job for the whole delay.

# A kept shuffle stayed after all its input was purged

**Found by** the fault runner's last check, that all space is returned. Never released.

**Cause.** A map's output now carries an inventory, and was dropped only once a later job had replaced that. If the whole input was purged and never scanned again, the emptied outputs and their `state` files stayed for 14 days. They held no genotypes.

**Fix.** Once a worker has no run, no cell and no listed file of a shuffle, the sweep drops its outputs. Dropping each emptied inventory at once would be simpler, but then withdrawing one night's batch would cost the next scan a whole plan.

**Test.** `ReuseTest.nothingStaysOfAnInputThatIsPurgedWhole`.

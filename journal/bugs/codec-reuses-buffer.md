# A codec that reused its buffer lost its keys

**Found by** an independent model tester (`clients3`), by reading.

**How it showed.** With one such codec for keys and values, each pair's key became its value, and the job succeeded.

**Cause.** Emitters encoded both before they copied either. **Fix.** They copy the key first.

**Test.** `ShuffleEndsTest.aCodecMayEncodeAKeyAndItsValueIntoOneBuffer`. **Cost.** One more copy of each key.

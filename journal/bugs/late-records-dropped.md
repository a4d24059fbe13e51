# A Java job succeeded without its late records

**Found by** an independent model tester (`clients3`: `late-records-dropped`).

**How it showed.** A mapper that sent its last batch in `close()` lost it. A reducer that closed a `PrintWriter` after each key kept only the first. Both jobs exited 0.

**Cause.** The emitter took pairs after the shuffle had ended. A closed part refused the write, but `PrintWriter` swallows that, and nothing remembered it.

**Fix.** A mapper's and a combiner's emitter refuse pairs after `finish`. A part remembers a refused write, also one refused because the attempt was stopped, and fails the attempt at its end.
Closing the mapper earlier would have saved its pairs, but not a combiner's, whose partition is gone by then.

**Tests.** `ShuffleEndsTest.aPairAfterTheMappersFinishFailsTheAttempt`, `soDoesOneAfterTheCombinersFinish`, and `PartStreamTest`. **Cost.** One flag is read for each pair.

# No backup overtook a slow machine's maps

**Found by** the developers, [on 600 workers](../six-hundred-workers.md#the-third-run). Eight of 5,709 maps held a later night from 15 s to 84 s.

**Cause.** The scheduler could not tell a map that adopts kept output from one that must decode. So it held each against the time to read all of its input, or waited 90 s. A scripted night shows this. That it was the cause on those machines is still an inference.

**Fix.** A kept map reports what share of its input it has to read. After 5 s it is held against the finished maps' pace for that share.

**Test.** `aSlowMapIsHeldAgainstWhatItHasToRead`, in `KeptMapsTest`, which was seen failing. A map that decodes everything still gets no backup.

**Cost.** A number in each report of progress. Maps on a released worker, and those that have not reported yet, keep the old rule.

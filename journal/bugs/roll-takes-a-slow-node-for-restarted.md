# A roll stopped two metadata nodes at once

**Found by** an independent tester, a model (`roll-takes-slow-metadata-node-for-restarted`).

**How it showed.** A metadata node was paused as its wave was planned. The roll took it for restarted when it answered, and went on to the next while it was still to go down.

**Cause.** A node that had not answered before the wave counted as incarnation 0, from which any answer differs.

**Fix.** A wave begins only once its metadata node has answered, and a restart shows only beside that answer.

**The same mistake, by reading.** A host name that could not be looked up counted as a machine of its own, so a worker could be rebooted unasked with its metadata node. `--roll` and `--plan` now refuse, unless it is a silent worker's.

**Tests.** `RollTest.norHasAMetadataNodeThatWasSilent...` and `aHostThatCannotBeLookedUp...`. The script resumes the node only at its command, which now never comes. Resumed by hand, the roll went on, with one node down at a time.

**Cost.** A roll no longer starts a metadata node that is down. It waits for it.

**Left.** A leader of format 6 tells no incarnations. Under it, a worker counts as restarted once its port has failed a knock and taken one, which a short cut from the operator's machine can imitate.

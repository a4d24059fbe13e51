# The leader dismissed a restarted stand-in that had the only copy

**Found by** two independent model testers (`copies`, `lastcopy`).

**How it showed.** Files stayed unreadable with every node up: after a power cut that cost two disks, after two deaths beside a stand-in's maintenance, and after an orderly restart that followed three changes of disks. The bytes were still on the dismissed workers.

**Cause.** A restarted stand-in lists its blocks as lacking until it has verified them. For a block without a known copy, the leader let a stand-in go as soon as it had reported. So "not yet verified" passed for "absent".

**Fix.** [One gate](../one-count-of-copies.md), which ignores what the leaver has reported. It is the leader's alone, so it protects beside older workers.
Former members already kept and reported blocks without a known copy. The leader now makes such a worker a stand-in again (`Strays`), which brings back what the last release dropped.
A former member also keeps a block until three others have it. Before, one was enough.

**Tests.** `GivingUpCopiesTest`, and `dismiss-an-unverified-stand-in` among the simulation's planted defects.

**Cost.** A block that is lost for good keeps its part's stand-ins until its files are purged. Former members return their space only once a repair has ended.

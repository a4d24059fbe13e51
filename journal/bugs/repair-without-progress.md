# A repair stayed for ever with a target that got nowhere

Found by two independent model testers (`history`, `deletion`).

**How it showed.** The target was cut off from the other workers, or had no inodes left. The data stayed at two copies beside a sound, empty worker.

**Cause.** A joiner was replaced only if it was silent or short of bytes.

**Fix.** A worker reports, for each copy that isn't whole, the bytes that it has gained and the tries that failed. `Stalls` gives it up once two tries, a repair delay apart, have failed
with no gain between, while another holder serves what it lacks. Repairs and drains then try every other worker first. Without another target the joiner stays.

**Rejected.** A time without progress. A repair at 15% of a busy disk, or in a source's queue, may rightly gain nothing for minutes. Each of its waits ends in a failure once the other side shows no life.

**Tests.** `RepairProgressTest`, which also has a target that waits long and one that gains little.

**Cost.** Each bad target costs one repair delay, and up to 30 s more.

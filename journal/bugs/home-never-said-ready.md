# A job waited for ever for partitions that were ready

**Found by** the cluster simulation, at seed 119, once it had slow repairs.

**How it showed.** One reduce never started: "Map output is still arriving" on two homes that had all of it.

**Cause.** After an election, a stale home's claim won two partitions, so the true homes' word on them was ignored. That worker was then given up, and the partitions went back to the homes that had them. Those saw no change, and so said nothing.

**Fix.** A home reports again at each setup.

**Test.** `ReadyAgainTest`.

**Cost.** One more message from each home for each setup that comes after the maps are done.

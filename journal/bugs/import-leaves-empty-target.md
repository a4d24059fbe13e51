# A failed import left an empty target

**Found by** a developer who followed the manual.

**Cause.** The command made the target if its own machine saw the source. The workers may not.

**Fix.** The first file makes the folder. If there is nothing to copy, the map that listed the source makes it.

**Test.** `ImportTest.theTargetIsMadeOnlyIfTheWorkersSeeTheSource`.

**Cost.** After `--detach`, the target appears some seconds later.

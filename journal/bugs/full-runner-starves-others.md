# A runner that filled `--memory` kept other jars out for a whole phase

**Found by** a developer, by reading.

**Cause.** The youngest attempt gives way, and came back as the youngest again. The full runner always had an older one.

**Fix.** A job's next attempt takes the age of the one that gave way to another runner. So it is the oldest once the tasks before it have ended.

**Test.** `SupervisorTest.anotherJarGetsItsTurnBetweenTheTasksOfARunnerThatFillsTheMemory`.

**Cost.** At each turn, the large job loses its running attempts on that worker, and its runner.

# Nothing bounded a scan's phenotypes × reduces

**Found by** independent model testers (`limits`), and by reading.

**How it showed.** By default, 600 workers would write 96 million files for 10,000 phenotypes, and `--reduces 100000` a billion.

**Cause.** The planner knew a reduce's cost, which gave more reduces, but not its files. With `--all-phenotypes` the command guessed at 100 phenotypes.
Also, the entry that ends a job parsed the name of every file, and the next one read 2,000 results whatever their size.

**Fix.** The command counts the header's columns, and states the files of a reduce. The planner keeps [the default](../default-reduces.md) to 20 million files, and refuses over 100 million.
The end reads only each result's digest, and an entry sweeps 16 MiB of results. Leaving out empty parts would have broken the promise of a part for each reduce.

**Test.** `PlannerTest`, `TableWidthTest`, `JobsTest.largeResultsAreSweptAFewAtATime`.

**Cost.** Past 2,000 phenotypes, 600 workers get fewer reduces than before.

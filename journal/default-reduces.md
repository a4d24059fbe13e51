# How many reduces

**Problem.** The default was one for every four groups, or two for each worker, whatever the reduce did. With 100 phenotypes on twelve machines,
half of the workers idled while the last reduces ran for minutes. Reduces are also the units in which a dead home's partitions and the tail are shared out.

**Constraint.** The count must be a function of the plan's inputs, so it can't look at live workers or slots. Groups stand in for workers, at about eight each.

**Choice.** One for every two groups. A job may state its reduce's cost for each byte, and gets the square root of that times as many, up to 4. That is 16
for each worker, or two waves of 8 slots. The least input for a reduce, 32 MiB, is divided by the cost.

**Why not in proportion.** Each reduce of a scan writes a file for each phenotype, and on a first night each is a partition, of which every batch of map output
has a slice. At 600 workers, 10,000 is as many as either should bear. The numbers are a judgement, and no other rule was timed.

**Output files.** 600 workers would give 10,000 phenotypes 9,600 reduces, and so 96 million files: three times the cohort, and a quarter of an hour of the log at its best rate.
So a scan states its files for each reduce, and the default stops at 20 million, the size that [was run](earlier-figures.md#ten-thousand-phenotypes). That is 2,000 reduces, which
leave slots idle on 600 workers. A user may ask for up to 100 million, the size of the simulated namespace.

**Since [pieces](pieces.md)** the cost no longer raises the number. Pieces fill the cores, so parts are only files, and many phenotypes get as many as one does.

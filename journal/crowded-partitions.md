# Crowded partitions

## The problem

A kept shuffle's partitions are those of its first night. If later files have variants where the first had none, all of them fall into one partition.
Chromosome X, added to 2,400 partitions, would give one home 30 times its share. By arithmetic its disk would need over two hours every night.
Only a job that took a sample could notice, and a later night takes none.

## Options

| Option | Verdict |
|---|---|
| Split the partition among homes, which pull by [key range](excerpts.md) | Not built. The cuts must be logged and saved with each lot, and sources tell their followers apart by partition. Each new home would make all sources read the whole partition |
| Move the home's other partitions away | Not built. It absorbs four times a partition's usual size, and no more |
| **Let the homes say their sizes, and take a sample again if one is too full** | Chosen |

The test is the one that a sample already has to pass: the partition has four times a worker's share, and is slower to read than all input is to map. The job then gives up its base, and its sample decides.
So one key that is simply large costs a plan and a sample each night, but no decoding.

## Left

With a shuffle of 8% of the input, the bound is twelve times a worker's share, and a night below it stays slow. That has its `@KnownBug` test. Only the scheduler's tests cover the new rule, since it takes 13 workers to reach on real files.

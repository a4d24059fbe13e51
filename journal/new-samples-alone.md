# Reading only the new samples' files

Follows [follow-ups-with-predictions.md](follow-ups-with-predictions.md).

**Problem.** With `--model`, a stage collects the new samples' calls at the model's variants. It read all kept genotypes: 34 GB on each worker of the real night, or 170 s, also for a follow-up of one gene.

| Option | On a disk with 8 ms seeks, by arithmetic | Verdict |
|---|---|---|
| Seek to each of a worker's 830 positions | Each of some 30 runs has every position: 230 s | No gain |
| Keep a night's predictions | Nothing | They would need the kept output's rules for rights and purges |
| Read only the runs with new files, and tell the join the model's alleles | 4 s | Indels would be judged without the model's own samples |
| **Read only those runs, and all runs at the positions that need them** | 4 s, and 0.3 s for each such position | Chosen |

A night's new files lie in small runs of their own, and a record's label is its file's list of samples. So a reducer may ask its homes for some labels, and they skip the runs whose tables have none.
The reducer holds what it finds at the model's positions, closes its stream, and then joins them in order. It never has two streams, which could wait for each other's memory at a home.

A position is read again, with all files, if a new record has no ALT, has the opposite of the model's alleles, guesses its REF beside other alleles or at an indel, or is an indel whose REF the fit didn't know.
The tests of swapped indels pass unchanged.

- This stage no longer judges the batches' strands and builds, since the positions that it sees whole are mostly the odd ones. The scan's own stage does, and a follow-up has stages for it. So a whole scan refuses such a batch at its end, as one without a model does.
- If an old file repeats a model's variant, new samples now keep their calls there.
- On a first night, or at a home that was refilled, old and new records share their runs. The disk then reads as much as before, but only the new records are sent and decoded.
- A follow-up with new samples still involves every worker, for all variants of the new files.

It has not been timed at a size where the read matters. A test counts the values that are read.

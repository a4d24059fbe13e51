# Follow-ups with predictions

Follows [follow-ups.md](follow-ups.md) and [catalogue.md](catalogue.md).

**Problem.** A biobank's follow-up has `--model` or `--loco`. Such a job has several stages, and only a first stage started from the catalogue. So a question about 30 kb planned every file and ran every map: about 45 s at 30 million files.
It also converted all 23 lines of each phenotype's predictions. With `--model`, every worker fetched the table, only to find that no sample was new.

## Later stages and the catalogue

| Option | Verdict |
|---|---|
| Each stage joins the series as a new job would | No. A job's id is the log index of its input, and the feed of changes is filed by it. A stage that joined later would get later files |
| Put the scan's stage first | It needs the other stages' results |
| **The job joins at its submission, and stays until its last stage that maps in that way** | Chosen. Each such stage chooses a base again, which may be the job's own generation |

The input is pinned, so a summary that served one stage serves the next, whatever has changed since. Two stages count as alike only if their pipelines `select` the same, since their gatherers might differ.
A job waits for another's maps only while both are in such a stage. Otherwise a long first stage of one job would hold up all others.

## The rest

| Change | What it gains alone |
|---|---|
| Later stages start from the catalogue | The last stage runs 0 maps for 96, also in whole scans, `--condition` and `--sets` |
| Only the regions' lines are converted | 15 MB of temporary files for 103 |
| A model's lines are found by their place in the file | By arithmetic it reads a tenth of each file. The stage takes 0.3 to 0.4 s, against 0.5 to 0.7 for `--loco` |
| A narrow stage looks for new samples, and skips their stage if there are none | One worker needs the table, and not all. On four workers that gains nothing, and with new samples it costs 0.4 s |

`--loco` still reads whole files, because an `NA` in any line leaves its sample out, and a region must give the whole scan's rows.

## Measured

Four local workers, 100,000 samples, ten phenotypes, and one small contig. Times are the job's, in seconds, and all gave the same rows as a whole scan.
The two builds ran in different sittings, under loads of about 100 and 300 on 32 cores. So compare within a row.

| | Plain | `--loco` | `--model` | `--model`, 2% new |
|---|---|---|---|---|
| Before | 3.4, 1.5, 1.5 | 5.7, 4.9, 4.1 | 6.5, 6.0, 4.7 | 6.6, 7.1 |
| After | 0.9, 0.6, 0.8 | 1.7, 1.3, 1.1 | 1.8, 1.4, 1.5 | 2.3, 1.8 |

That is still up to a second more than a plain follow-up, but it no longer grows with the files.

Twelve more follow-ups gave the rows and summary of `--no-reuse` while a leader or a worker was killed, or a batch was moved away and back.

## Left

- **With new samples, `--model` still reads all that is kept:** about 170 s at the real size. Their calls at 500,000 scattered variants are too many key ranges for a job's record.
  A reducer could name the next key that it wants, so that its reader seeks. That would take about 830 seeks in each of a worker's runs.
  Keeping the night's predictions would be quicker still. But they derive from single people's genotypes, so they would need the kept output's rules for rights and purges.
- Each stage parses the table again.

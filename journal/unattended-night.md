# A night that runs unattended

**Problem.** A retried command ran the whole scan twice and then failed. After 101 small jobs the night was no longer listed. Data in an object store came in through one machine, and nothing said which loci were new.

## Retries

The state machine gives an output to one running job, and keeps three digests with it: of the output, the options and the inputs. An input folder's stamp is the log index of the last change below it, which folders' totals already record, so the check costs the same for 30 million files.
A file's stamp includes the files beside it with the same stem, since a `.bed` is read with its `.bim`. Stamping its whole folder would have refused every retry whose table lies near the results.

The deadline is left out of the options: `06:30`, given again at seven, is another day. Letting the client look for a twin in `job list` lost, because two retries can race, and only the log can say what has changed.

## Labels and the expected end

Labelled jobs are a second list beside the last 1,000. At its bound, the owner with most jobs loses one of her commonest label, so a loop of small labelled jobs can't push the nights out.

The pace of the maps says nothing of the reduces, and a scan's stated cost knows nothing of hits. So later phases are taken from the label's last success, and the stated cost serves only a first night.

Scans of 28 to 87 s, with 30 phenotypes and three workers on three cores, were asked for their end every few seconds. The error is a share of the job's length, in one run each.

| Night | First estimate from its own pace | Worst error from then on |
|---|---|---|
| First, with cold runners, as it was | At 44% of the time | 3,901% |
| The same, now | At 61% | 15% |
| Later | At 32% | 11% |
| First with a model | At 38% | 6% |
| Later with a model | At 27% | 20% |

Cold runners finished no piece for 35 s, and that stall was taken for the pace. Now a phase's first tenth doesn't count, unless it lasts ten minutes. So the aim of a fifth holds once a quarter of the *work* is done, but a short job with a long start has no estimate at a quarter of its *time*. Until then the label's last success stands in, and was 145% off after the cold night.

The same runs were reported as 98% waiting, with their cores full. The JDK's load is that of the whole machine, so a worker now counts the cores that it may use.

## Imports

| Question | Choice | What lost |
|---|---|---|
| How keys reach the workers | As an attached file, in a runner of the owner's own | Arguments are logged. The shared runner of imports can't have them, since another analyst's import copies any file that it sees. Presigned URLs would pass every key through the submitter |
| What "this source imported" means | Each file stores a digest of its own URL or path | A mark on the folder can't tell a user's file from an imported one |
| How vanished files are found | The source's digests and the stored ones meet in the shuffle | A set of 30 million digests takes 240 MB in one task, and a Bloom filter would keep some withdrawn files |
| Where the S3 client lies | In its own class loader | Its 11 MB of jars would be on every command's class path |

The SDK's pager ends quietly at a page that is cut and has no token. With `--delete` that is a loss, so the listing pages by hand, and each file is looked up again before it goes.

Against SeaweedFS 4.18 on loopback, with three workers on one disk of a very busy machine, three runs each:

| Seconds | From S3 | From a local folder | rclone, to one unsynced copy |
|---|---|---|---|
| 24 objects of 64 MiB | 9.3, 4.7, 5.0 | 7.3, 5.3, 4.7 | 0.7 to 1.1 |
| 5,000 of 20 kB | 8.3, 4.9, 3.8 | 4.5, 2.8, 2.0 | 1.2 to 1.4 |

The first run of each has cold runners. Large objects come as quickly as three synced copies allow.

### Small objects

The SDK's steps for each request took 2.7 ms of CPU, and still 2 ms after 35,000 objects. The store's answer takes 0.7 to 1.2. Most of it is probably code that is not yet optimised, since 96 threads leave the compilers little of three cores.

Objects of up to 256 KiB now go straight to the SDK's signer and connections, and anything but a flawless answer is asked again the ordinary way. For 15,000 objects, the requests' CPU fell from 41 to 12 s. By `bench/tools import`, for 5,000 objects of 20 kB, with the store and eight nodes on three cores and the runners profiled:

| Seconds, in three runs on one cluster | From S3 | From a folder |
|---|---|---|
| Before | 22.8, 15.3, 10.3 | 9.2, 3.6, 2.7 |
| After | 17.7, 7.7, 4.5 | 10.6, 3.9, 2.5 |

The aim of 90% of the folder's speed is missed, at about 60%. The store's own 3 to 4 core-seconds are over half of the gap here. A signer and an HTTP client of our own might save 0.5 ms more for each object. They were not built, since neither could be tried against Amazon, and with 32 requests in flight a distant store's latency is the limit.

# An S3 endpoint, and exported tables

## The problem

A new user could reach Roost's files only through `roost` and Java, and got results as a folder of parts. Their tools are bcftools, rclone,
Python and tabix. The first three already speak S3, and need no mount or privilege for it.

All timings here are from a 32-core VM at a load of about 85, with three workers and a warm page cache. They rank the options, and no more.

## The server

Jetty, with a virtual thread for each request. s3proxy has the protocol ready, but brings cloud libraries and a storage interface built around writes.
The JDK's server, which the web page uses, has no write that can be left pending, so a response could not notice a stall and let go of its memory. Neither was built.
Jetty's jars lie in `lib/s3`, so other commands' class paths gain only our own small jar.

There is one bucket. Top-level folders as buckets read better, but would hide the root's files, and folders whose names clients refuse as buckets.

The endpoint calls the cluster under each caller's own credential. With its own it would need the list of withdrawn analysts, which only the nodes have.

## Slow clients

The client library reads up to 32 MiB ahead. A 512 MiB file to `/dev/null`, five runs; then 120 clients that read 3 MiB and stop, with a heap of 256 MiB:

| Sender | Seconds | 120 stalled clients |
|---|---|---|
| Read ahead for every response | 0.89, 0.53, 0.56, 0.48, 0.47 | Out of direct memory; new requests get 500 |
| Never read ahead: 256 KiB at a time | 4.97, 4.33, 4.43, 3.91, 3.68 | Served |
| **Windows that grow fourfold, 12 at a time, dropped after a stall of 250 ms** | 1.41, 0.70, 0.91, 0.69, 0.54 | Served |

Twelve responses at 32 MiB fit in half of the direct memory. 2,000 chunks fit in the heap. These numbers and the 250 ms come from that arithmetic, and were not tuned.
The growth costs a pause at each window's end, six for this file. It is there because htslib asks for `bytes=N-` and hangs up.

## Listing

Roost sorts the folder `a` before `a-1` and `a.vcf`; S3 sorts `a/` after them. Sorting a whole folder for each page is quadratic, and a stream kept
between pages is state for each client. So a list request can now name a start and a count, folders wait on a stack until their turn, and a
resumed page looks up the few folders whose names are a prefix of its start. `KeyWalkTest` compares that with sorting, on 1,500 random trees.

## What the real clients showed

- With `AWS_CA_BUNDLE` set, rclone 1.60 doesn't start. boto3 also reads `REQUESTS_CA_BUNDLE`, so `roost s3 env` sets that.
- rclone's test took 145 s. The first guess, its pauses between requests, was wrong: with 1,000 files fewer it took 138. One name held a control character,
  and rclone retried that listing with back-off before it asked for URL encoding. `roost s3 env` now turns that on, and each command takes under a second.
- An index stored beside a VCF is input to `roost stream` like any other file. The scan skips it.
- The made-up VCFs declare no FORMAT fields. bcftools warns, and `view -G` refuses them.

## Exports

5 million rows, 430 MB: `roost cat | bgzip` took 13.5 s, `roost export` 3.7 s and `--ssf` 6.2 s, since batches of 1 MiB are converted and compressed side by side.

| GWAS-SSF 1.1 allows | Chosen | Why |
|---|---|---|
| `p_value` or `neg_log_10_p_value` | The logarithm | Readers turn `2e-862` into 0 |
| `beta` or `odds_ratio` for case/control | `beta` | It is on the scale of its standard error |
| Chromosomes 1 to 25 only | XY joins 23 | Leaving it out would lose the pseudo-autosomal regions. tabix needs 23 in one sorted run, so a second reader runs ahead past Y, and no rows are held |

The BGZF writer moved from `cohort` to `formats`. `ModuleStructureTest` keeps `cohort` from using anything else there, so its check still shares no code with the scan.

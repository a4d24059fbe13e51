# Writing through S3

**The problem.** Python and rclone could not write. S3 overwrites, has no folders and keeps uploads for days. Roost's files are written once, and a writer's lease lasts seconds.

| Question | Chosen | What lost |
|---|---|---|
| Where parts live | Two tables of the metadata. A part is a file of `CreateFiles` with no name, so receipts, repair and the witness need no change. Completing joins the extents in one entry | The endpoint's memory: an upload would die with it. A hidden folder: every check of rights would need a second root |
| A repeat at a taken key | Compare MD5s. For parts, compare the MD5 of their MD5s, or else read the file range by range | Comparing CRC32Cs would accept one wrong file in four billion |
| Folders | A folder is plain, implied by a key, or marked by the object `dir/`. An implied one goes with its last entry | Dropping every empty parent loses shares. Showing `dir/` only while it is empty would leave nested markers behind when a client deletes what it has listed |
| How an implied folder goes | To the trash with that last entry | Purging it would cut the trail by which a purge finds earlier removals below a moved parent |
| Empty trees in the trash, such as Spark's `_temporary` | Kept for the same reason, and left out of listings | |
| Presigned URLs | Version 4. `roost s3 env` sets a region, without which boto3 presigns with Version 2 | A second signature scheme |

A write must sign all its `x-amz-` headers. Otherwise a URL for one PUT could be made a copy of any file.

## Conditions

The endpoint looks the file up and tests the `If-` headers, since only it knows ETags. The commit then names that file's first extent, and is refused if the path has another file by then.
Six clients that each add one to a counter with `If-Match` lose no update.

## Real clients

The AWS CLI 2.34, boto3 1.43, rclone 1.60 and pyarrow 24 ran at once, with and without TLS, while a worker and the leader were killed. They wrote, copied, moved, read back and deleted,
and every byte was compared. The AWS SDK for Java 2.59 wrote with signed chunks and signed trailers.

## ceph's s3-tests

`test_s3.py` of `5b39871`, against an endpoint with `--overwrite`. A shim maps each bucket to a folder, and skips a test at the first operation or header that Roost doesn't offer.
The first count was 172 of 197. Conditions on writes and deletes came next, and a few statuses. The shim was written anew, so the totals differ.
Of 838 tests, 132 on forms, CORS, making buckets, lifecycles and cloud tiers were left out, and 499 were skipped. **193 of the other 207 pass.**

| Failures | |
|---|---|
| 5 | A name that is both a file and a folder, or a key with bytes that ends in a slash |
| 3 | Need ACLs or tenants, but got past the shim |
| 3 | 404 for 400 on an unreadable key; a newline prefix is echoed encoded; a header's bytes above 127 come back as they were sent |
| 2 | Fail in the client, which won't sign a negative lifetime, and raises its own error from inside a body's callback |
| 1 | `If-Modified-Since` takes any other time for a change |

## Beside SeaweedFS

`bench/scenarios/S3Load.java`, in turns, with every byte compared. Roost had four workers, and SeaweedFS 4.18 three volume servers with three copies.
Its `fsync` setting made 3 syncs for 200 PUTs, so its data files were made synchronous with `chattr +S`. That syncs each write, which may cost it more than one sync for each object would.
The load was 160 to 210 on 32 cores, so trust only the ratios, and those roughly.

| | Roost | SeaweedFS |
|---|---|---|
| PUT of 4 KiB, 64 threads, a second | 575, 807, 692 | 269, 262, 302 |
| GET of those | 789, 674, 1,036 | 939, 775, 914 |
| The servers' CPU for such a GET, ms | 2.9, 2.8, 2.3 | 0.56, 0.69, 0.46 |
| PUT of 32 MiB, 4 threads, MB/s | 58, 87, 70 | 15, 19, 31 |
| GET of those | 199, 194, 207 | 175, 289, 381 |

In one earlier run with a single thread, Roost made 35 small PUTs a second against 75, and 183 GETs against 389.

After [the changes to small reads](small-reads.md), at a load of 85, in short runs:

| | Roost | SeaweedFS |
|---|---|---|
| PUT of 4 KiB, 64 threads, a second | 1,529, 1,321, 1,732 | 998, 860, 1,360 |
| GET of those | 3,389, 2,797, 6,189 | 6,404, 7,612, 8,428 |
| PUT of 4 KiB, one thread | 56, 48, 36 | 87, 53, 54 |
| GET of those | 195, 161, 137 | 337, 209, 325 |
| PUT of 32 MiB, 4 threads, MB/s | 283, 324, 358 | 133, 118, 187 |
| GET of those | 747, 1,101, 1,133 | 1,215, 1,072, 1,132 |

**Concurrent writes meet the target. Reads and a lone small write miss it,** though large reads were level in two runs of three. SeaweedFS keeps its names in one process, and asks no quorum.

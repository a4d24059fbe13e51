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

## Real clients

The AWS CLI 2.34, boto3 1.43, rclone 1.60 and pyarrow 24 ran at once, with and without TLS, while a worker and the leader were killed. They wrote, copied, moved, read back and deleted,
and every byte was compared. The AWS SDK for Java 2.59 wrote with signed chunks and signed trailers.

## ceph's s3-tests

`test_s3.py` of `5b39871`, against an endpoint with `--overwrite`. A shim maps each bucket to a folder, and skips a test at the first operation or header that Roost doesn't offer.
Of 838 tests, 90 on forms, CORS, making buckets and cloud tiers were left out, and 551 were skipped. **172 of the other 197 pass.**
Four of those failed in the last full run, and passed when repeated: two timed out on the loaded machine, and two needed their bucket below the top, since a top folder stays.

| Failures | |
|---|---|
| 10 | Need what isn't offered, but got past the shim: conditional deletes, ACLs, policies, KMS, delete markers, Ceph's usage headers, a second owner of buckets |
| 6 | A name that is both a file and a folder, or a key with bytes that ends in a slash |
| 3 | A part past the last gives 416 `InvalidPartNumber`, and they want 400 |
| 2 | `If-Modified-Since` and `If-Unmodified-Since` take any other time for a change |
| 3 | 404 for 400 on an unreadable key; a newline prefix is echoed encoded; a header's bytes above 127 come back as they were sent |
| 1 | Fails in the client, which won't sign a negative lifetime |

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
**Concurrent writes meet the target, and reads and a lone small write miss it.** Half of a small GET's CPU is the linearizable look-up, which asks a quorum and is audited.
The endpoint's own profile is flat. Next: let the look-ups that wait together share one call, as saves do, and send large reads from the client's pages without the copy through the heap.

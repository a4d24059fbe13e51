# A checksum for each file

**The problem.** `rclone check` passed a corrupted copy, because Roost had no hash to compare. Frames' CRCs cover their addresses, so they say nothing about a copy elsewhere.
With S3, rclone compares only MD5s: the ETag, or else the metadata `md5chksum`. But MD5s of pieces can't be joined, and one core makes only 700 MB/s of it.

| Option | Verdict |
|---|---|
| Only a CRC32C | Nearly free, and it joins. rclone can't use it |
| Only an MD5 | A job's joined parts, a `put` in pieces and an upload in parts have none. A second, serial read would cap a large `put` at one core |
| Only a CRC32C, and every MD5 when first asked for | Loading costs nothing more. But checking 30 million files would read each again, with a HEAD for each |
| **Both from the writer where it can, and the other MD5s when first asked for** | Built |

The CRC32C is made as frames are filled, and joined wherever extents are. `put`, `import` and the Java client make the MD5 of each file that one lane writes whole.
Tasks don't, so a sort pays nothing for it. A late MD5 is checked against the CRC32C, and has its own field so that an ETag never changes under a download.

The endpoint can't tell rclone's HEAD for a hash from its HEAD for a time, so `rclone lsl` also makes it read such files once. Other clients never do.
A late MD5 of an earlier release's file vouches for what Roost holds, which the frames' checksums tie to what its writer sent.

## Cost

A name grows by 23 bytes on disk, or 7 GB for 300 million files, and by nothing in memory. That is arithmetic.

`put` of 302 MB in 948 files of skewed sizes, with the old and the new client in turns on one cluster of four workers. The machine's load was 110 to 140 on 32 cores.

| | Before | After |
|---|---|---|
| The client's CPU, s | 2.45, 2.26, 2.34, 2.34, 2.34, 2.32, 2.06 | 3.07, 3.30, 3.44, 3.09, 3.26, 3.04, 2.95 |
| Wall time, s | 6.7, 7.2, 6.8, 6.6, 4.9, 6.8, 6.2 | 14.3, 12.0, 13.9, 9.4, 4.5, 6.1, 7.8 |

The nodes took about 6 s of CPU, so a load costs a tenth more CPU in all, and half of that is MD5's own 0.43 s. The wall times are worse in the first four pairs and equal in the last three.
0.9 s of CPU over eight lanes can't explain 7 s, but that needs repeating on a quiet machine. One stream can no longer go faster than MD5.

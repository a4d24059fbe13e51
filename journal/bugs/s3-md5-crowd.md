# A crowd's MD5s held up the S3 endpoint after the crowd had gone

**Found by** an independent tester (a model), with `s3-md5-crowd-outlasts-its-clients`.

**How it showed.** 400 clients asked for the MD5 of one file of 200 MB, and hung up. Another client then waited 98 s for a small file's.

**Cause.** Each request read the file itself, and none looked whether its client still waited.

**Fix.** In `Md5Readings`, requests for one file wait for one reading, and take no turn from other files. A reading begins only if its client is still connected. One that has begun is finished, since the client's next try needs it.

**Test.** `Md5ReadingsTest`.

**Cost.** A client that closes its sending side and still waits gets an error for such a HEAD, as it does for a write.

# Requests that land late

**Problem.** A client that hears nothing gives up, repeats its request and goes on. The first try may still be in the S3 endpoint's retry loop, or in a paused node's socket.
The log's ids make one command happen once, but the repeat is another command. An independent tester (a model) [lost a file](bugs/abandoned-request-lands-late.md) that way.

| Option | Outcome |
|---|---|
| Look whether the S3 client is still connected before each try | Kept, and it works in format 5. Alone it leaves a gap, since any process can pause between the look and the log |
| Bind the request to the file that it first saw | A put to a free key sees no file, and the key is free again after the repeat and a delete. So the late put would bring the key back |
| A deadline by the log's clock | A client can repeat sooner than any deadline that a sound request would meet |
| Take the command's id from `amz-sdk-invocation-id` | Not every client sends it, and the log remembers refusals, so one refused commit would refuse all its repeats |
| Each try names a log index from before the look, and is held back if its names have changed since | Chosen |

None of the others was built. Whatever follows a client's giving up lies beyond that index, so the look need not be recent. Every reply carries the index, so it costs no call.
A try that is held back is not remembered, and a sender that still waits sends it again under the same id. All clients do this, which covers Hadoop's repeats after an unknown outcome.

A link shows when a name came, but nothing shows when one went. So other changes write their index to one of 65,536 rows, by the path's hash. A check reads the row of each folder on the way.

**Cost.** A change reads two more rows for each name in its path. Rivals for one name get through one at a time, and each loser logs one more entry.

**Limits.** Saves of over 128 names are not checked. They replace nothing. If the endpoint never sees the client's close, as behind a cut link, the request counts as wanted. Older clients send no index.

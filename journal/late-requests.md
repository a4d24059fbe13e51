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

A link shows when a name came, but nothing shows when one went. So other changes write their index and the path's 32-bit hash to one of 65,536 rows, each of which keeps its last eight. A check reads the row of each folder on the way.
At first a row had only an index. A save of 10,000 names would then have met every seventh change elsewhere, so saves of over 128 names went unchecked.

A sender may check conditions of its own after it has taken the index. That makes them atomic, with no new field in the log.

**Cost.** A change reads two more rows for each name in its path. Rivals for one name get through one at a time, and each loser logs one more entry.

**Limits.** If the endpoint gets neither the client's close nor a numbered repeat, the request counts as wanted. It has then seen exactly what a patient client would have sent, so it can't tell.
Answering 503 to every request that is held back would narrow that, but would fail sound rivals, and single keys of a DeleteObjects, which the SDKs don't repeat. It was not built.

**Dates, added later.** A signature's date says when a request left. Comparing it with the object's time lost on paper: a client whose clock is five minutes slow couldn't delete its own put for that long.
So `Successions` compares only the dates of one analyst at one address, through one endpoint. The first version refused any earlier date, and a test of six threads that count up one key with `If-Match` got a 503 at a second's boundary.
Now the date must be two seconds earlier, or else the request must have arrived after the other was answered. Machines whose clocks differ, with one credential behind one tunnel, can get 503 for a key for as long as they differ. A proxy can [tell them apart](bugs/s3-proxy-joins-machines.md).

Older clients send no index. The leader can't supply one, since the command may have lain in its socket while it was paused.

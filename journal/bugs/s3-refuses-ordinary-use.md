# pyarrow and rclone failed at ordinary work

**Found by** an independent tester (a model), with the real clients.

| How it showed | Cause | Fix | Test in `S3WritesTest` |
|---|---|---|---|
| A guest's `write_dataset` was denied | pyarrow puts the key of every folder above | The endpoint accepts a refused folder that she can see | `guests` |
| `move` of 500 MB failed | pyarrow hangs up after three silent seconds | A slow copy sends spaces, within a stated length | `forPyarrowASlowCopy…` |
| `delete_dir` and `rclone purge` left folders | A folder from `put` or a job has no key, and stayed when its last one went | From format 8 it goes too | `aFolderFromPutGoes…` |

**The first fix for `move` lost data, and was undone.** A slow copy began its answer with 200 and sent spaces, as S3 does. A later failure broke the connection, which we took to be a failure for any client.
A second tester showed that pyarrow took it for a success, and then deleted the source of its move. A quota, a taken name or the endpoint's death was enough.
The answer had `Connection: close` and so no chunks, which made the break look like its regular end.
Now the early answer states a length of 350 kB, and only a success fills it. So the client sees every other end as a cut transfer. It goes only to Amazon's SDK for C++: other clients wait, and get a true status.

| Other option, not built | Why not |
|---|---|
| Chunks | A proxy that speaks HTTP/1.0 gets none |
| The error in a complete 200 | It rests on each version of each client looking for it, and can't cover the endpoint's death |
| `102 Processing` | curl's limit counts the body's bytes |

After a late failure pyarrow tries again, and learns the reason only if that try fails within a second. The spaces last for six hours.

Listing a key for every folder would also have made clients delete them, but would have changed every listing.

**Cost.** Deleting a folder's only file through S3 takes the folder too. It is in the trash with the file.

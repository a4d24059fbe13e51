# pyarrow and rclone failed at ordinary work

**Found by** an independent tester (a model), with the real clients.

| How it showed | Cause | Fix | Test in `S3WritesTest` |
|---|---|---|---|
| A guest's `write_dataset` was denied | pyarrow puts the key of every folder above | The endpoint accepts a refused folder that she can see | `guests` |
| `move` of 500 MB failed | pyarrow hangs up after three silent seconds | None. See below | |
| `delete_dir` and `rclone purge` left folders | A folder from `put` or a job has no key, and stayed when its last one went | From format 8 it goes too | `aFolderFromPutGoes…` |

**The fix for `move` lost data, and was undone.** A slow copy began its answer with 200 and sent spaces, as S3 does. A later failure broke the connection, which we took to be a failure for any client.
A second tester showed that pyarrow took it for a success, and then deleted the source of its move. A quota, a taken name or the endpoint's death was enough.
The answer had `Connection: close` and so no chunks, which made the break look like its regular end.
So a copy is again answered only at its end, and `aSlowCopyThatFailsSaysSoInItsStatus` demands that. Still to try: the early answer in chunks, with the error in its body, against pyarrow under all three failures.

Listing a key for every folder would also have made clients delete them, but would have changed every listing.

**Cost.** Deleting a folder's only file through S3 takes the folder too. It is in the trash with the file.

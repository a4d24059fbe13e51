# pyarrow and rclone failed at ordinary work

**Found by** an independent tester (a model), with the real clients.

| How it showed | Cause | Fix | Test in `S3WritesTest` |
|---|---|---|---|
| A guest's `write_dataset` was denied | pyarrow puts the key of every folder above | The endpoint accepts a refused folder that she can see | `guests` |
| `move` of 500 MB failed | pyarrow hangs up after three silent seconds | A slow copy sends spaces | `aSlowCopyBeginsItsAnswer` |
| `delete_dir` and `rclone purge` left folders | A folder from `put` or a job has no key, and stayed when its last one went | From format 8 it goes too | `aFolderFromPutGoes…` |

S3 reports a copy's late failure as an error inside a 200. A client that missed that would go on to delete the source of its move, so Roost breaks the connection instead. The client then learns no reason.

Listing a key for every folder would also have made clients delete them, but would have changed every listing.

**Cost.** Deleting a folder's only file through S3 takes the folder too. It is in the trash with the file.

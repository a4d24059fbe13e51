# The mount

**Problem.** R, notebooks and workflow engines want paths. An open file must never change, also when another takes its name, and a revocation must reach it.

## The library

jfuse 0.7.3 was the first choice. Its source shows that it binds only libfuse's interface by path, which has one inode for a path while any file is open there. An old file and its successor would share a size and cached pages, and `fstat` on a removed file would fail. Its way out, `direct_io`, gives up read-ahead and shared mappings. None of this was tried.

So Roost calls libfuse's low-level interface through the JDK's foreign functions, with an inode for each stored file. That is eleven functions and five structures. The mount ran with libfuse 3.14 and 3.18 on x86-64. The layouts for AArch64 have not been run.

| Question | Choice |
|---|---|
| Cached pages | Kept between opens, since an inode's bytes never change. Each open still asks the metadata nodes |
| Revocation of a file that is open and cached | The kernel asks for attributes once a second before it serves a read. The mount then reads one byte from a worker, which checks the right |
| Memory for inodes | The least recently used are dropped, and the kernel gets ESTALE and looks again. Counting the kernel's look-ups would let it decide the bound |
| Sequential or random | A read joins the cursor that it continues. After 2 MiB straight on, the cursor reads ahead |
| A killed process | A shell that outlives it unmounts the folder. libfuse's `auto_unmount` [has a race](bugs/killed-mount-stays.md) |

## Measurements

[Performance](../docs/performance.md#analysts-tools) has the figures. The aim was SeaweedFS's speed, and twice that on a worker with the data.

- **`ls -l`** meets both, at 2.5 to 3 times.
- **Sequential reads** are 1.2 to 1.4 times as fast, and not twice. 3 GB cost the mount 3.3 core-seconds, the workers 2.3 and the reader 1.9, on four shared cores. An analyst's process can't read block files, which mix owners, so each byte crosses a socket even on its worker.
- **Random reads** take 2.7 to 3.2 times as long. Each is one request for two frames, with about 0.65 ms of the worker's CPU and 0.45 ms of the mount's. SeaweedFS stores chunks of megabytes, and may answer many of these reads from its cache. That was not checked.
- **Small files** take about 6 times as long. Each is three requests in a row: a look-up, an open and a read. Look-ups could come from a page of the listing. Opens in batches would audit files that nobody read, and let a revoked reader open more.

**Wrong guess:** that the kernel's read-ahead of 128 KiB was the limit. With 1 MiB and 4 MiB, reads fell from 1,150 to 1,500 MiB/s to 610 to 900. Requests then probably overtake one another by more than a cursor's reach. Only root can raise it, so it stays.

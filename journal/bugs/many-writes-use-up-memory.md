# Hundreds of large writes used up a client's memory

A tester, a model, wrote 600 large files at once from a program with a heap of 256 MiB, and it ran out of memory.

**Cause.** Each stream took up to seven pages of 1 MiB, however many there were, and kept its first 256 KiB until it was closed.

**Fix.** Streams get pages only up to three eighths of the direct memory. Then one that has a page syncs what it has sent and uses that page again, and one that rests has its window synced and freed.
One that has no page keeps less than a frame on the heap. For each whole frame it borrows a page, in turns, and syncs before its call returns. Only so many small files may keep more than a frame.
[Why so](../limits-of-servers-and-writers.md).

**Test.** `ManyStreamsTest`.

**Cost.** None below that bound. Above it, a stream waits for a sync for each page or frame.

**The first version stalled what the release could do.** It had places for 512 small files in a heap of 1 GiB, whatever their size. A tester, a model, kept 6,000 files of 68 KiB open, and the others each opened a pipeline. Their signs of life took three workers' cores, and nothing was saved in minutes.
Small files are now charged by their bytes, up to half of the heap, and `SmallStartTest` shows that. The tester's script then saved all in 66 s, on crowded cores.

**Left.** Nothing bounds a client's resting pipelines, so thousands of open streams beyond that room can still slow the workers.

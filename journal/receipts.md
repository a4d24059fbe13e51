# Receipts for commits, and bad sectors

## A commit of bytes that were never written

The metadata checked only that a commit's block was open and its range free. A faulty client could name bytes that didn't exist, or that another writer
was about to commit. That writer then failed, and the block's repair never ended.

| Option | Verdict |
|---|---|
| Heads report their blocks' synced ends in heartbeats | A close would wait for the next heartbeat |
| The leader asks the head at each commit | A round trip for each close, from a leader that may not reach the head. It can't tell whose bytes they are |
| The head commits for the writer | A file spans heads, and a job's output is committed by the scheduler |
| **The head signs each ack, and the leader checks** | Chosen. One HMAC at each end, and no message more |

A receipt covers a session from its start, so a file needs one for each block. It rides in `FileData`, so it passes through runners, workers and the scheduler
without their knowing. The leader checks each distinct receipt of a command once, and takes them out before logging, so the log and the state don't grow.

One client saved 1,500 files of 4 KiB in turn, after 1,000 to warm up, on a local cluster of four workers on an otherwise idle 32-core EPYC. Over four runs
each, the median close took 9.6 ms (9.2 to 10.4) without receipts and 9.7 ms (8.7 to 10.5) with them. Bulk loads were not measured.

It doesn't prove that an extent starts and ends on frames. That would take a signature for each file, and a writer that gets it wrong spoils only its own file.

## A bad sector at the edge of a repair's write

Frames don't lie on page boundaries, and Linux reads a page before it changes part of it. So a write that began or ended in an unreadable page failed, on every try.
Repair now writes such a page whole, as zeros, and only after both the write and a read of that page have failed. Punching a hole would do too, but leaves the sector for another file.

The first version failed its test: the page was shared with the file before, whose end was now zeros that nothing looked at. So the block keeps its marker, and the next try checks all of it.
This was tested on a model of the kernel's behaviour, not on a failing device.

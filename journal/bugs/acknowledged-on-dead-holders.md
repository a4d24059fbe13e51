# Uploads, repeats and jobs were acknowledged without their copies

**Found by** an independent tester (a model), with `core/multipart-completes-on-dead-holders`, `core/upload-completes-after-restore` and `core/s3-repeat-saves-nothing`. It suspected the job's commit from reading.

**How it showed.** An upload was completed with one copy, and after a restore with none. A put of a lost file's bytes succeeded, and the file stayed unreadable.

**Cause.** [The earlier fix](close-on-dead-holders.md) checks bytes as they become live. These three acknowledge bytes that became live long before.

**Fix.** All of it is outside the log, so it works before `upgrade finish`.

- The leader finds the blocks of a completion or a job's output, and holds the command back until each has three good copies (`Publications`). Their repair skips the repair delay.
  A job says what it waits for, and fails if repair has had no room for two minutes.
- Uploads that were open at a restore or a recovery can't be completed, and the leader ends them. Counting copies would not do, since a worker has the block and only the bytes are gone.
- For the same reason, a repeated put or completion reads the stored file from three machines (`CopyProof`).

**Rejected.** Ending the uploads inside the entry that logs the loss is unbounded work, and needs a format. Storing a repeat's bytes in place of the old needs the right to remove, and would make scans decode the file again.
Running a job's tasks again would need their shuffle, which may have died with the same worker.

**Cost.** A job that lost a worker after it began to write output ends only after those groups are repaired. A repeat reads three times its size. While the metadata is in doubt, each new leader ends the open uploads.

**Left.** Racks are not checked again: bytes that were written while one rack was live are spread by repair, as a saved file's are. A holder that died in the last 3 s can't be told from one that dies just afterwards.

**Tests.** `AcknowledgedCopiesTest`. The tester's three scripts hold.

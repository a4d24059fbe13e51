# A background process in its own session hung the task

**Found by** an independent model tester (`jobs`: `background-process-hangs`).

**How it showed.** A helper from Python's `Popen(start_new_session=True)` kept the command's stdout open until the time-out, four times.

**Cause.** A command's processes were known by their session or an inherited descriptor. `Popen` gives up both.

**Fix.** They are also known by a variable in their environment. One that drops all three still runs into the time-out.

**Test.** `StreamJobTest.backgroundChildrenAreKilled`. **Cost.** One more file of `/proc` is read for each process that started meanwhile.

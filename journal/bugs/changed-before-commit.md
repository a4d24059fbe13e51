# A change just before `put`'s commit was never noticed

**Found by** an independent model tester (`clients9`), by reading.

**How it showed.** A file is rewritten to the same size after `put` has read and checked it, and before its commit. During a change of leader that can be many seconds.
`put --resume` and `import` then passed it as unchanged, with exit 0, and the old bytes stayed.

**Cause.** They compared the source's time with that of the commit.

**Fix.** `put` stores the time at which it found the source, and they compare with that. A change after that time and before the last read fails the `put`, as before.
Storing the source's own time, as `import` does, would have made a newer copy of the same tree look changed, which the manual allows.

**Test.** `TreeTest.aResumeSeesAChangeBetweenTheLastReadAndTheCommit`.

**Cost.** Seven bytes of metadata for each file that is put, in a new optional field of format 4. Files without it are judged as before.

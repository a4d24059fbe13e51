# An abandoned S3 delete removed a newer file

**Found by** an independent tester (a model), with `connectors/abandoned-request-lands-late`.

**How it showed.** pyarrow wrote a key, deleted it and wrote it again while the leader was paused. All three succeeded, and the new file was in the trash.

**Cause.** pyarrow drops a silent request after 3 s and sends it again. The endpoint went on with the first for 30 s, and the two were separate commands.

**Fix.** The endpoint sends no try for a closed connection (`Line`), and the log holds back a try whose names have changed since then (`Overtaking`). See [the design](../late-requests.md).

**Tests.** `OvertakingTest`, and `abandoned` in `S3WritesTest`.

**Two bugs in the fix,** both found by another independent tester (a model).

- A write that took over a minute after its last byte was dropped as hung up. Jetty fails an idle request, and I took that failure for a close. The endpoint now ignores its own silence (`LineTest`).
- 300 puts of one folder's marker by 100 threads took 21,151 log entries, since all losers tried again at once. A client's losers now take turns, and a marker holds no other back (`OvertakingTest.markersOfOneFolderAreNoRivals`).

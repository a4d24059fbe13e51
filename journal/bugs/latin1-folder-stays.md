# A task's folder whose name wasn't UTF-8 was never deleted

Found by an independent model tester (`operator6`).

**How it showed.** A mapper unpacked an archive with a Latin-1 folder name. The archive was purged, and the genotypes stayed on the worker for good.

**Cause.** `Trees.empty` unlocked each folder through a `java.io.File`, whose name is a string. The first failure ended the whole deletion.

**Fix.** It sets the mode through the `Path`, which keeps the bytes, and goes on past whatever it can't delete.

**Test.** `TreesTest`. **Cost.** None.

# `put -` with a closed stdin saved the JDK's modules

**Found by** an independent model tester (`clients`: `closed-stdin`).

**How it showed.** Exit 0, and 82 MB of the wrong bytes.

**Cause.** The JVM opened its image on the free descriptor 0.

**Fix.** The launcher fills closed standard descriptors with `/dev/null`, opened the wrong way, so that any use fails.

**Test.** `FileCommandsTest.aClosedStdinIsNoInput`.

**Cost.** None.

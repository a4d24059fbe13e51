# A killed `get` left empty files under their final names

An independent tester, a model, interrupted `get` 23 times on a disk without hard links, and found 20 empty files that looked like results. `export` had the same code.

The name was [reserved by creating it](get-overwrites.md), and then renamed over. With twelve threads, one was often in between.

Now rivals for a name take a lock on a `.roost-*` file, look, and rename. `renameat2` would need no lock, but the client runs on Java 17, which can't call it.

`LocalDraftTest` saw an empty file before. The cost is that, on such a disk, a file which another program creates between the look and the rename is replaced.

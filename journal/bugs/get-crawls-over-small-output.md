# `get` took longer over a small output than over a large one

**Found by** a model that measured the release. The cause was not known.

**How it showed.** A scan of 300 diseases wrote 681 MiB in 901 files, which `get` copied in 12 s. With `--max-p 0.04` it wrote 20 MiB, and `get` took 32 s.

**Cause.** Each file has an extent from each [piece](../pieces.md) of its part, 38,504 in all. They don't lie side by side, so each takes a request. `get` gave a thread up to 32 MiB or 1,024 files, whatever their extents. So one thread made all those requests, one after another. Nothing stalled.

**Fix.** A thread takes about 1,024 extents. Files of one extent are shared out as before. Timed alternately on four cores of an overloaded machine, the old command took 39.0, 38.7 and 41.6 s, and the new one 11.7, 9.1 and 9.9 s. The copies were equal.

**Still open.** The requests are as many as before. To read what one piece wrote in one request, `get` would have to write hundreds of files at once and out of order. That is work on speed, and was not built. `TreeTest.aGetReadsWhatOnePieceWroteTogether` counts 30 requests for 30 extents.

**Test.** `TreeGetTest`.

**Cost.** Such an output now takes up to twelve threads and their buffers, as a large one always did.

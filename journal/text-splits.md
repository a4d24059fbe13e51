# Splitting compressed text

## Finding a BGZF block
A split that starts within a file must search for a block, but deflate can store any bytes, a whole valid BGZF file included. A good
header and CRC therefore prove nothing. And a search that skips what fails its checks would also skip a damaged true block, in silence.

A candidate must now begin a run of sound blocks that is longer than any block, or that ends the file. Besides, the split before it
knows the true border from following the chain, and runs the same search to see that it gives that answer. The first split needs no
search, so either every border is right or the job fails. This costs inflating 64 KB of stored bytes twice more for each border.

A line belongs to the split that holds the newline before it, so no split has to look into an earlier block.

The rule can't carry a split over a plain gzip member in the middle of a BGZF file, so such a file is refused.

## Inflating
Best of four passes on one thread of a busy machine, in GB/s of text, so only indicative. I measured no other library.

| | jlibdeflate 0.1.0 | The JDK's `Inflater` |
|---|---|---|
| GT:DP:GQ | 1.23 | 0.44 |
| GT | 3.77 | 1.31 |

libdeflate needs a whole block at once, so plain gzip still uses `Inflater`. Its members' headers are parsed here, because
`GZIPInputStream` takes a cut header of a later member for the end of the file.

# Splitting compressed text

## Finding a BGZF block
A split that starts within a file must search for a block, but deflate can store any bytes, a whole valid BGZF file included. A good
header and CRC therefore prove nothing. And a search that skips what fails its checks would also skip a damaged true block, in silence.

A candidate must now begin a run of sound blocks that is longer than any block, or that ends the file. Besides, the split before it
knows the true border from following the chain, and runs the same search to see that it gives that answer. The first split needs no
search, so either every border is right or the job fails. This costs inflating 64 KB of stored bytes twice more for each border.

A line belongs to the split that holds the newline before it, so no split has to look into an earlier block.

At first a plain gzip member in a BGZF file was refused, since no search can find it or its end. But it needn't be found. A split now
reads on, member by member, until it stands where the next split's search ends, so a plain member falls to the split before it.
The later splits search its bytes in vain, which costs a second read of that member.

## Inflating
Best of four passes on one thread of a busy machine, in GB/s of text, so only indicative. I measured no other library.

| | jlibdeflate 0.1.0 | The JDK's `Inflater` |
|---|---|---|
| GT:DP:GQ | 1.23 | 0.44 |
| GT | 3.77 | 1.31 |

libdeflate needs a whole block at once, so plain gzip still uses `Inflater`. Its members' headers are parsed here, because
`GZIPInputStream` takes a cut header of a later member for the end of the file.

# Brotli under another name passed for lines of text

Found by the project's own review.

**How it showed.** A streamed job got the compressed bytes as lines, and succeeded.

**Cause.** Brotli has no signature, so only a suffix decided.

**Fix.** If a file's first 4 KiB are binary, `Brotli` tries to decode them. A shorter file must decode to its end. A longer one must decode until the bytes run out, and must stop doing so when they are spoilt, since many starts announce a stored block by chance. So Brotli of data that doesn't compress can still pass, but that was no text.

It found all of 48 files at six levels and eight sizes, none of 5,784 programs and libraries, and 6 of 20,000 random starts.

**Tests.** `CompressionTest.refusesBrotliUnderAnyName`, which was a known bug, and `otherBinaryLinesAreNoBrotli`. **Cost.** The library `org.brotli:dec`, of 0.1 MB.

**The fix refused sound text.** An independent tester (a model) made about 10,000 random tables with Hive's separators, and four of them decoded as Brotli. A start that is all ASCII is no longer tried. `CompressionTest.asciiWithHivesSeparatorsIsNoBrotli` has one of the four.

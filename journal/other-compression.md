# bzip2, xz and zstd

Only gzip was told from plain text, so a mapper counted the newlines in a bzip2 file's compressed bytes, and the job succeeded.

- bzip2 is decoded by Commons Compress and xz by XZ for Java, both in Java. A file's first split reads all of it. bzip2 could be split at its
  blocks, which was not tried, since no large job reads it.
- zstd is decoded by zstd-jni, which wraps the reference code. Aircompressor, in Java, was not tried.
- zstd-jni and libdeflate unpack their native code into the temporary folder, which fails where that is `noexec`. The build now unpacks both
  into `lib/native`, and the launcher names them.
- zstd-jni 1.5.7-9 ended without an error where a small file was cut inside its second frame. A test that cuts a file at every byte found it;
  1.5.7-28 passes.
- The decoders raise the same exception for damaged data and for a failed read beneath them. `DecodedStream` tells them apart, since only the
  second is worth another attempt.
- Other formats with a signature are refused by name. Brotli and raw deflate have none, and still pass for text.

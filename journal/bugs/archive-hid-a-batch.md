# An archive hid a batch behind its first MiB

Found by the project's own review.

**How it showed.** A tar or zip file that started with a large report was skipped, with the genotypes in it.

**Cause.** Only the first MiB was looked at.

**Fix.** `ArchiveMembers.walk` reads all names, under any compression. An archive that is damaged past its first MiB, or unpacks to over 1 GiB, is refused. Refusing every long archive would have refused large spreadsheets.

**What no reader can tell.** `cat a.gz b.gz`, cut just after the end marker of `a.gz`, has exactly the bytes of `a.gz`, which is a whole file. Only a checksum from the sender shows that.

**Brotli** has no signature. The scan refuses it under any name, as random-looking bytes. Other jobs [try to decode it](brotli-passed-for-text.md).

**Test.** `SkippedFilesTest`; `CompressionTest` has the open case. **Cost.** Each scan reads a skipped archive to its end, unless it is excluded.

# `import` and `put --resume` missed a change that kept size and time

**Found by** a model that read the manual's limits. A `.bed` keeps its size when calls are corrected, and `cp -p`, `touch -r` or an archive can keep its time.

**Cause.** Only those two were compared.

**Fix.** From format 8, an import stores the source's ctime, which no program can set. If that differs, the bytes decide. For a file without a stored one, a ctime later than its saving counts. Equal files get the new ctime, so an import compares them once.

Reading every file every night would take hours. Copying a file again whenever its ctime changes needs no new field, but a `chmod -R` would double the stored bytes and void all kept genotypes.

**Test.** `BucketImportTest.aChangeThatKeepsSizeAndTimeIsSeenAndAChmodIsComparedOnce`.

**Cost.** A second `stat` and ten stored bytes for each file. The import after a `chmod -R` reads the whole source and its copy, and `put --resume` does so each time.

**Left.** Files with several hard links, since nightly backups by `cp -al` would have all of them compared every night.

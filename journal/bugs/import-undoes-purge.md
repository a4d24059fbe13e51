# The next import brought a purged file back

**Found by** a model that checked the release.

**How it showed.** A withdrawn participant's file was purged, and the next `import` or `put --resume` stored it again, with exit 0.

**Cause.** Both store whatever has a free path.

**Fix.** A purge leaves a mark: a digest of the path, in the nearest folder that stays. Both commands report a marked path below their target, and leave it out. Passing over it silently was rejected, since a purge is also the first step in replacing a lost file, and a cohort would then lack it unnoticed. For that, there is `--with-purged`.

**Test.** `PurgeMarksTest`, `ImportTest.whatWasPurgedComesBackOnlyOnRequest`.

**Cost and limits.** 41 bytes for each purge, from format 6. Whoever has the metadata can test a guess of the name against the digest. Earlier purges have no marks, an older `roost put` ignores them, and so do plain `put` and S3 clients.

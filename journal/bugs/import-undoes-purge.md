# The next import brought a purged file back

**Found by** a model that checked the release.

**How it showed.** A withdrawn participant's file was purged, and the next `import` or `put --resume` stored it again, with exit 0.

**Cause.** Both store whatever has a free path.

**Fix.** A purge leaves a mark: a digest of the path, in the nearest folder that stays. Both commands report a marked path below their target, and leave it out. Passing over it silently was rejected, since a purge is also the first step in replacing a lost file, and a cohort would then lack it unnoticed. For that, there is `--with-purged`.

**Test.** `PurgeMarksTest`, `ImportTest.whatWasPurgedComesBackOnlyOnRequest`.

**Cost and limits.** 41 bytes for each purge, from format 6. Whoever has the metadata can test a guess of the name against the digest. Earlier purges have no marks, an older `roost put` ignores them, and so do plain `put` and S3 clients.

**Still open.** An independent tester (a model) brought a purged file back with `put --resume` in four ways, once each: after `rm -r` of its folder; after moving that folder away; after a purge by the old path of a folder that had moved; and after a purge in the trash, a restore and a move. A mark hangs only on the nearest folder that exists at the purge. A mark also outlasts `--with-purged`. No fix has been tried, and no test shows these yet.

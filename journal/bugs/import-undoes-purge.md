# The next import brought a purged file back

**Found by** a model that checked the release.

**How it showed.** A withdrawn participant's file was purged, and the next `import` or `put --resume` stored it again, with exit 0.

**Cause.** Both store whatever has a free path.

**Fix.** A purge leaves a mark on every folder above the entry: a digest of the path from there. Both commands report a marked path below their target, and leave it out. Their commits are checked in the same way, so a purge also holds against a running import. Passing over it silently was rejected, since a purge is also the first step in replacing a lost file, and a cohort would then lack it unnoticed. For that, there is `--with-purged`. A mark ends when any file takes its very path. In a purged folder, that option leaves a pass of about 80 bytes for each file and mark.

Marks now outlive their folders, so they must let new files through: the next delivery to `/incoming` has the same names. Nothing may fill the gap that the purge left in its own folder. Anywhere else, a mark holds back only what may be the purged data: a file of the same size, or for a folder, a file that was last changed before the purge.

**The first fix was too weak.** It marked only the nearest folder, and only while the name was free. Two independent testers (models) brought purged files back in five ways: after `rm -r` of their folder; after moving that folder away; after a purge by the old path of a folder that had moved; after a purge in the trash, a restore and a move; and after anything, such as a running import, had made a purged folder's name again. A mark also outlasted `--with-purged`.

**The second had three bugs,** which another tester (a model) found. `--with-purged` for one file ended its folder's mark. A path with versions of two sizes let a touched source through, and now lets none. A purge during `put --resume` ended the whole put.

**The third** missed [the paths that a file had before a move](import-undoes-purge-after-move.md).

**Rejected.** A mark for each file's content would need no folders. But a purge of a scratch copy would then block everybody's import of the original, and a purged tree would leave millions of marks.

**Test.** `PurgeMarksTest`, `ImportTest.whatWasPurgedComesBackOnlyOnRequest`, `TreeTest.aResumeGoesOnWithoutAFileThatIsPurgedAfterItsLookUp`.

**Cost and limits.** About 50 bytes for each purge and each of up to 16 folders above it, from format 6. Saving a file takes a digest and a look-up for each marked folder above it. That was not timed. Whoever has the metadata can test a guess of the name against the digest, and sees the size. Earlier purges have no marks, an older `roost put` ignores them, and so do plain `put` and S3 clients. If a purged folder was made again, an old file that is new to it needs `--with-purged` once, and a purged file passes if its source has got a new time.

# An excluded file came in through a second mount of its folder

Found by an independent model tester (`clients13`).

**How it showed.** `import --exclude 2026/b2.vcf` stored `current/b2.vcf`, where `current` was a bind mount of `2026`.

**Cause.** A file's inode was noted only if it had several hard links.

**Fix.** So is that of each file that is named, or that an excluded link leads to. Files in an excluded folder are known by the folder's inode, since noting each would take memory for a whole batch.

**Test.** `ExclusionsTest`. **Cost.** None.

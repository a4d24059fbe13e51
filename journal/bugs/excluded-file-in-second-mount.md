# An excluded file came in through a second mount of its folder

Found by an independent model tester (`clients13`).

**How it showed.** `import --exclude 2026/b2.vcf` stored `current/b2.vcf`, where `current` was a bind mount of `2026`.

**Cause.** A file's inode was noted only if it had several hard links.

**Fix.** So is that of each file that is named, or that an excluded link leads to. Files in an excluded folder are known by the folder's inode, since noting each would take memory for a whole batch.

Another tester (`clients14`) then got such a file in by a link that was spelt with the second mount. Behind a link, the inodes of all folders above are now compared too.

**Test.** `ExclusionsTest`. **Cost.** With exclusions, a look-up for each folder above a link and its target. Not timed.

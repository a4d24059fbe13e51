# A listing through the mount ended early, without an error

**Found by** an independent tester (a model), who moved a folder while a program went through it.

**How it showed.** `os.scandir` gave a few hundred of 2,000 names, and ended normally.

**Cause.** Pages are fetched by path. A path that had gone gave ENOENT, which glibc takes for the end. If another folder had the path, the listing went on in that one.

**Fix.** An open folder notes when it was made and last moved, and compares that after each page. Any difference, and a missing folder, is ESTALE.

**Test.** `MountTest.aListingFailsIfItsFolderIsMovedMeanwhile`.

**Cost.** One look-up for each opening and each page.

# A removed file went to whoever got its folder

**Found by** an independent tester (a model).

**How it showed.** An analyst removed a list of names, and moved the folder into another's drop folder. He found the list in his trash, restored it and read it.

**Cause.** A removal had the rights that its folder has now, wherever that had moved.

**Fix.** A removal records the folders above it and their hosts (`FormerPlace`), and takes the right to both places. For older removals the former place is inferred from the path, and where that is in doubt only the remover and the owner keep their rights.

**Test.** `PrivacyTest.aRemovedFileStaysPrivateWhenItsFolderIsHandedOver`, for both formats.

**Cost and limits.** A few bytes for each folder above a removal.

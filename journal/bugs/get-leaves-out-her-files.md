# A writer's listing left out her own files

**Found by** an independent tester (a model).

**How it showed.** `ls -R` and `get` of a drop folder exited 0 without the files that she had put in the owner's subfolder.

**Cause.** `Sight` entered only folders that she could read, or that led to a share.

**Fix.** It also enters those whose totals name her as an owner.

**Test.** `PrivacyTest.aWriterFindsHerFilesInOthersSubfolders`.

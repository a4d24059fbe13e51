# An older file of equal size and time could take a source's place unnoticed

**Found by** an independent tester (a model), with `swapped-file-is-missed`.

**How it showed.** A link was switched to a corrected copy that had been made before the first load. `put --resume`, and `import --update` of what the last release had stored, kept the old bytes with exit 0.

**Cause.** Without a stored ctime, only one that is later than the saving raises a doubt. `put` stored none, and an import never added one to a file that passed.

**Fix.** From format 8, `put` stores the ctime, and an import gives it to each file that lacks one.

**Test.** `BucketImportTest.aLinkThatIsSwitchedToAnOlderFileOfEqualSizeAndTimeIsSeen`.

**Cost and limits.** `put` has one more `stat` and ten more stored bytes for each file, and one more call for a folder. The first import after the upgrade makes a commit for every 256 files that it passes over.
It doesn't compare their bytes, which would take hours. So a swap before that import is still missed, as is one under `put --resume` of what an earlier format stored.

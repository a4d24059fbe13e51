# An owner was refused if her folder had many siblings

**Found by** reading. To judge a removal or a ticket, `Rights` climbs from a folder's id, and searched each parent for the link with the owner. It gave up after 10,000 names.
So after a move she could not restore her own files, and anybody's revocation ended her open reads.

**Fix.** A folder's record has its name, from the first change that passes through it. Older folders are searched to the end.

`OwnersModelTest` now follows removals' folders, and found a second wrong verdict: a `chown` was applied to a folder that had been removed before it, so its owner could not purge what she had removed from it.

**Tests.** `RightsTest.aFoldersOwnerIsFoundAmongAnyNumberOfSiblings`, `OwnersModelTest`. **Cost.** The name's bytes in each folder's record.

# A purge of a moved folder missed what had been removed from a purged one inside it

Found by an independent model tester (`core6`).

**How it showed.** `rm B/old/a; rm --purge B/old; mv B C; rm -r --purge C` exited 0, and `restore B/old/a` brought the file back.

**Cause.** A removal is traced through its folder's record. Without `-r`, a purge took the empty folder and its record, and left the removal.

**Fix.** Such a purge is refused, and names the removal. Taking the removal along was rejected: without `-r`, nobody has asked to destroy it.
The request has a new field for this, so older log entries replay as they ran.

**Test.** `PurgeTest.anEmptiedFolderIsPurgedOnlyWithWhatWasRemovedFromIt`. **Cost.** A command that used to pass needs `-r`.

## The same through a refusal

An independent model tester (`core9`) read that an analyst's `rm -r --purge` took the folder even if it left another owner's removal from inside it. After a `mv` of the parent, no purge of the new path found that removal.

Such a purge is now refused whole, and an admin repeats it. Removals from an earlier folder of the same name don't hold it up. Clients now send `refuse_if_below` with `-r` too, which no
older entry has, so those replay as they ran. **Test.** `PurgeTest.aFolderStaysWhileAnothersRemovalNeedsItToFollowAMove`.

# `restore` brought back an older removal, or only some keys

**Found by** independent testers (models), and by the load of an upgrade.

| How it showed | Cause | Fix |
|---|---|---|
| After an S3 delete, the files of an earlier removal came back | `DeletedKeys` began at the folder's own last entry, however old | It begins at the last key. A folder that went empty ends the deletion before it |
| A snapshot that Hadoop had removed was not listed, and an older one came back | The trash hides Hadoop's removals without files, and a snapshot's totals have none | One that holds a snapshot is listed, also if it was made earlier |
| It stopped at another's key, and said both "Only a part" and "Nothing was changed" | Any refusal ended the loop | `KeyRestore` goes on, and then says how many keys came back |
| Keys were skipped with exit 0 if their folder had been made again | The last key's entry is its folder, whose name was taken | It asks for the file in that entry, and restores that alone |

**Tests.** `DeletedKeysTest`, `UpgradedRightsTest.butNotOverASnapshotOrAFolderOfSnapshots`; `aFolderFromPutGoes…` and `aRestoreGoesOnPast…` in `S3WritesTest`.

**Cost.** Two more calls for each folder that is there again.

**Left.** If the folder never goes, as a shared one doesn't, two deletions within a minute count as one. `trash` shows a snapshot's own size, which is 0.

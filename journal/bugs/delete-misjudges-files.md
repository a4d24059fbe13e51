# `import --delete` removed files that it should keep, and kept vanished ones

**Found by** two independent testers (models).

| How it showed | Cause | Fix |
|---|---|---|
| An excluded folder was empty, and all its stored files went | Only the walk knew of exclusions | The walk returns every name under which it met them, and nothing there is judged |
| A file that a user had moved to its path went | The tag was a digest of only the source's name | From format 8, half of it is of the first path in Roost. An older tag counts only if the file has not been moved or restored since |
| One broken link turned `--delete` off | One flag stood for the whole listing | The second look judges each file by itself, name by name from the top, and reports one that it can't look for |
| A file stayed if a folder had taken its name | The second look asked only whether the name exists | It asks for a file |
| After an upgrade, deleted deliveries stayed in every scan without a word | Files from before format 7 have no tag | Those that the source lacks are reported |

A file from `put` has no tag either, and must not be reported every night. Nothing recorded when format 7 began. So a file is in doubt only if it is older than both the raise to format 8 and every tagged file below the target.

**Tests.** `BucketImportTest.deleteSpares…`, `deleteNames…` and `aFolderIsFollowedToo…`; `ImporterTest.aVanishedFileFromBeforeTheTagsIsNamed`.

**Cost.** A target with files in doubt is listed twice. After the whole target is renamed, its files are reported and no longer replaced or removed.

# A metadata node applied log entries of a newer format

**Found by** reading `MetaState`.

**How it showed.** It was not staged on a cluster, since nodes of different protocols could not connect. An older Roost that was started on a newer
folder would have met it, if the newer entries were only in the log. In `FormatsTest`, an entry of the next format made its folder.

**Cause.** The format was checked only when the state was loaded. There were four more ways to the same end:

- Protobuf ignores a field that it doesn't know. A leader logged such a field from a newer client, and only newer members would have acted on it.
- An unknown command was judged by its id and date before its kind, and could be passed over as outdated.
- An entry with an unknown tag was read as a change of members.
- A leader's snapshot replaced the node's state before its format was checked.

**Fix.** `Formats.read` comes before anything else in applying an entry, and stops the node at a newer format, an unknown command or an unknown field.
A leader logs no unknown field: it refuses a user's command, and leaves the field out of a node's. Formats up to 4 may have logged such fields, so
their entries still apply. A snapshot is checked in the scratch space. The message no longer suggests emptying the folder.

**Tests.** `FormatsTest`, `LogAndSnapshotTest.aSnapshotOfANewerFormatStopsAMemberBeforeItIsInstalled`.

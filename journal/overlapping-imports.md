# Imports that overlap

**Problem.** An import reads a file, and may commit it minutes later. A second import can [overtake it](bugs/import-undoes-later-import.md) in four ways: it replaces the file, removes it, stores it so that a third removes it, or finds it in neither the source nor Roost and changes nothing.

| Option | Outcome |
|---|---|
| Name the stored file, by its first extent | Misses the last two ways, since a free path has nothing to name |
| One import at a time for a target | A night would wait hours behind a first copy, and two attempts of one job would still race |
| Ask the source again before every commit | A second request for each object, and a pause after the question still loses. Kept until `upgrade finish`, with the index below |
| Ask again only for files that have waited long | A threshold. A small import ends within a second, and files normally wait five |
| Send the look-up's log index as `wanted_at`, and let an import's start touch its target | Chosen |

Only the last and its fallback were built. It needs no new logged field, since [late requests](late-requests.md) are held back in the same way.

The touch is at the start and not at the end. A file that was read after another import began was in the source then, so that import owes nothing about it. One that was committed before shows in that import's listing.

This needs every file to be confirmed by its source after the look-up. So an empty object, which the listing describes fully, is now fetched too.

**Until `upgrade finish`,** a task that pauses between its last look and the log can still replace a newer version, which then is in the trash.

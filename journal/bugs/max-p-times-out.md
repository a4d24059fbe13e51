# A scan with `--max-p` was killed for making no progress

**Found by** an independent model tester (`answers`).

**How it showed.** Reducers that were fitting rare diseases hit the task timeout on every try.

**Cause.** Progress was reported once for each panel of up to 131,072 rows, and otherwise only by writing a row.

**Fix.** Each variant, and each pass of a fit, reports progress and notices a kill. The same mistake was in `TaskContext.shared`: a task that waited while another
built the study showed no progress. That wait no longer counts against it, and the builder answers for the time.

**Tests.** `RowChoiceTest.theFitsOfRowsThatAreNotWrittenCountAsProgress` and `aKilledTaskStopsThoughItWritesNoRow`, and `AttemptTest.waitingForAnothersSharedValueIsNotStallingButBuildingItCanBe`.

**Cost.** None.

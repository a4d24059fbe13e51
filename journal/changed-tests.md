# Tests that were changed

**Problem.** A fault test that fails can be made to pass by changing the test. So every change to an existing test or checker between the
tag `baseline` and the last build was read by someone who wrote neither the test nor the code. The questions were whether the test was
wrong, and whether its replacement is as strict.

| Commit | Change | Verdict |
|---|---|---|
| b2e32fb | The scheduler's `RandomFaultsTest` was removed in favour of the simulation | **Strictness was lost.** The test was right. It caught "keep a finisher's result after a part is taken back" at seed 0, and the simulation misses that defect in 150 seeds. It also demanded a replaced finisher, and that no given-up result returns. It is restored unchanged. It passes, and with that defect planted again it fails at seed 3 |
| d33b387 | That defect's patch left `simulation/defects` | A missed defect left the set, which [the journal](simulation.md) admits. The restored test covers it |
| d33b387 | `GroupPlannerTest`: a worker that is asked back now expects one mend, not none | The old assertion demanded the bug: trusting a leftover copy. It still demands that nothing is deleted |
| 55bfa1f | The simulation's finisher must have seen each part's attempt, not only its sum | Stricter. Parts are now taken by position, but the names are still compared first |
| 8b20bb7 | `TreeTest` no longer expects writes at the blamed worker | The test was wrong: a client avoids that worker by design, at times before its first turn. The bytes and all other workers are checked as before, and a new test demands every worker without faults |
| aaa5418 | A flipped bit keeps its file's time. Damaged files are read 32 at a time | The fault changed after it had failed a run, and the fix (fc0b68b) depends on that. Still right, since rot leaves the time alone. What is no longer demanded: that a job survive another program's writes to staged references. The reads fail on the same errors, and never had a time limit |
| d31cb76, fb0e461, eaad6ab | Four more power cuts; kept files are damaged and must go; the audit stops early without a service | Stricter, or the same |
| bc5a01d, 31e27f8, b2e32fb | The simulation's models follow two fixes, and lose more replies | The models call the production code. No check or limit changed |
| e42d221 | The scale run's files shrank from 13 MB to 2 MB | A measurement, not a check. The manual gives the size |
| 45916a4 | `TaskAgentTest` waits for a launch before it breaks the session | A race in the test. The assertions are the same |
| fb0e461 | `PublicDataTest` renames `END=` in its input | The scan refuses gVCF blocks, and that refusal moved into the reader. The same counts are compared, on slightly altered files |
| 3317388, 620cc84, a62c683, 4260744, 69aca01 and others | New wording, rules or signatures | No limit, timing or seed changed |

The checker (`faults/src/main/java/roost/faults/check`) and its time limits have not changed since their first commit.

## Read for wrong answers

Nothing that gives a wrong answer or loses data was found in these, by reading alone.

| Change | Why it holds | What remains |
|---|---|---|
| Reuse | Each cell goes to the one split that holds its middle. A cell is used only if its form, extents and checksum match, and is kept only if no read failed | A run of files drops an imported file's time from its record, so a file that leaves or joins a run is decoded again |
| Repeated small writes | Each try has its own block range, and only the first to be synced is committed | The losers run on after the close |
| Import | A name is created once, and a file fails in place of its end if it changed | Its commits are not fenced by the job, so a paused task can save files after a cancel. [Guarantees](../docs/guarantees.md) now says so |
| Parallel planner | Stretches depend on the pinned tree alone, and are dealt in walk order on one thread. The threads' number and timing decide nothing | |

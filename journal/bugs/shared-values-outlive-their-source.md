# Shared values outlived what they were made from

Found by an independent tester (a model): `reducers-mix-two-gatherings`. After a worker died, reducers had new records and an old total. The journal had also admitted that a task could put a reference into a value after it was built, where kept work then read it.

**Cause.** All of a run's attempts shared one set of values, and each value recorded only what its builder had read.

**Fix.** Those records are gone. Kept work has its own `SharedValues`, and the others start afresh when the gathered file changes. A static field can still carry a reference into kept work.

**Cost.** Values are built again after the gatherer runs again. Once one kept map calls `open`, no later map of that job in that runner is kept.

**Tests.** In `AttemptTest`: `reducersShareValuesOnlyWithThoseOfTheSameGathering` and `keptWorkSeesNothingThatOtherTasksPutIntoASharedValue`.

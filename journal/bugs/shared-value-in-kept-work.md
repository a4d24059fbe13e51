# A shared value carried a reference into kept output

**Symptom.** A kept job's check built a value from a reference with `context.shared`. A mapper or gatherer in the same runner then got that value,
though it may not read references. A later job with another reference recalled their output, and so gave a stale answer. A value built with `context.open` did the same.

**Cause.** Only `reference` and `open` themselves were watched. A value that was already built was handed over with no question.

**Fix.** A shared value records whether its builder read a reference or opened a file, also through other shared values. Taking the value counts as doing so.
So kept work is refused a value from a reference. `open` stays allowed, as in the release, but a map that depends on it now keeps nothing, like such a gatherer.
Refusing there would have failed a job only on the worker that happened to run its check.

**Not covered.** A task can still put a reference's contents into a shared object after it was built, or into a static field.

**Tests.** `AttemptTest.keptWorkIsRefusedAValueThatAnotherTaskBuiltFromAReference`, which was seen failing, and `aTaskThatTakesAValueBuiltFromAnOpenedFileHasOpenedItToo`.

# A static field carried a reference into kept output

Found by the developers, as what remained of [the same bug in shared values](shared-value-in-kept-work.md).

**How it showed.** A check could leave a reference's contents in a static field, or in an object that `define` made. A mapper in the same runner could then use them, and later jobs got its stale output.

**Fix.** Kept work defines the job a second time, from a class loader of its own.

**Cost.** A kept job's jar is loaded twice in each runner, with its static data. Java lets only one loader load a native library from one path.

An argument that a job leaves out of `keep`'s text was [fixed later](argument-left-out-of-keep.md).

**Tests.** `AttemptTest.keptWorkSeesNothingThatTheCheckLeftInTheJobsOwnObjects`, which was seen failing, and `JobClassesTest.keptWorkHasClassesOfItsOwn`.

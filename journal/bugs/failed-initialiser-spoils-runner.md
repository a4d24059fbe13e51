# A stopped attempt made later jobs fail

Found by an independent model tester (`clients13`).

**How it showed.** A job was cancelled while a library of its jar initialised. The same job then failed with `NoClassDefFoundError`, each time, until its runners had been idle for five minutes.

**Cause.** The kill interrupted the class's initialiser, which a JVM never runs again. The runner stayed warm.

**Fix.** A runner ends once an attempt fails with an `ExceptionInInitializerError` among its causes, as it does after a lack of memory. That also covers an initialiser that met a passing fault.
If the job's code swallows the error, the next attempt meets it as the cause of its `NoClassDefFoundError`, and loses one try.

That fix blamed the one attempt that was left in the runner, so four bad runs of a jar failed a sound job beside them (`clients14`). A lack of memory did the same. The runner now names the attempt that spoiled it.

**Tests.** `UserJobsTest.aClassThatFailedToInitialiseSpoilsNoLaterJob`, `SupervisorTest.norOnOneThatIsLeftInARunnerWhichAnotherSpoiled`. **Cost.** A new JVM for each try of a job whose class can never initialise.

# A task that ran `java` cost its runner

**Found by** an independent model tester (`core11`).

**How it showed.** Eight such jobs took eight runners, where one had served before `8e6041e4`. No result changed.

**Cause.** A JVM leaves an empty `/tmp/hsperfdata_USER`, which the stricter look for leftovers counted.

**Fix.** That folder is passed over while it is empty and has its usual mode. The first try knew only 755, but a worker's umask makes it 700.

**Test.** `LeftoversTest`, for the rule alone. Only the tester's script shows that the runner stays.

**Cost.** None.

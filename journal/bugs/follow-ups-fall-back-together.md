# After a death, follow-ups fell back on maps together

[The second run on 600 workers](../limits-on-600-workers.md) showed it. A machine died beside a night, ten other jobs and a follow-up a second. Ten follow-ups soon planned their whole input, and others ran their 4,900 adopting maps. The night was cancelled at 400 s, and 246 follow-ups were waiting three minutes later.

A follow-up whose home is gone takes [an excerpt](../excerpts.md). If any source fails to answer, it runs maps, and then every home pulls from every source. The slower machines then fell silent, which sent more follow-ups the same way. They all mended much the same loss.
The scheduler's thread was full too. Each loss made every such job ask all workers again, and each answer made it rebuild its list of sources. It also searched whole backlogs for workers that the job had set aside.

Now one follow-up at a time may fall back. A turn lapses after two minutes, and a higher priority need not wait. `job status` names the wait. An answer that changes nothing rebuilds nothing, and a job is not asked for tasks for a worker that it doesn't employ.

`SuccessionTest.followUpsThatMustMapAfterAllDoSoInTurns` shows the turns. The two savings have no test.

**My first version crashed the scheduler,** as a tester showed with refused writes. A job that waited no longer opened and shut its phases, so a reduce began without its gatherer. Now only its maps and its homes wait. `aFollowUpThatMustGatherAgainStartsNoReduceWhileItWaitsForItsTurn` failed before.

**The cost,** and what is left: those that waited still run their own maps, one job after another. They could try an excerpt again once the first has ended, but a home keeps its failed excerpt for the job, so that needs a change on the workers too.

# Versions that work side by side

**Problem.** Every upgrade stopped all nodes, and none could be undone. The greeting demanded an equal protocol, and a leader stamped its own format on
each entry. A client inside a user's Hadoop job would have broken at each release.

None of the choices below was a matter of speed, so the rejected options were reasoned about and not built.

## The protocol

The greeting's four version bytes now hold a range, and both ends take the newest shared protocol. The proofs already covered the greetings. Protocol 4
reads as the range 0 to 4, so it is refused by name. Two places would have broken the first rolling upgrade: the ping carried the protocol's number,
so two builds would have taken each other for dead, and a relayed connection has three parties, which now agree on the lowest.

## The stored format

The active format is the state's. A leader stamps that on entries, and a logged command raises it, as in Kafka's KRaft.

| Question | Choice | Rejected |
|---|---|---|
| Who raises it | An admin | Automatically, at the last restart: that would close the way back just as the trial begins |
| Workers' formats | Logged with each registration, so the raise and a worker that goes back are ordered by the log | Heartbeats: a new leader knows nothing of a worker that is down |
| Members' formats | The leader asks all five. One that goes back just after stops at the raise | Logging each member's start: more in the Raft layer, for a race that is already safe |
| A dead worker | Holds the raise until it is forgotten | Ignoring it: it could not rejoin with its copies until someone upgraded it |
| From format 4 | Format 5 at once | Staying at 4: nodes of protocol 4 can't join anyway, and other changes of this release are not gated |
| Gating a logged feature | An option on the field, checked before the entry is logged | A check in the state machine. This was my first plan, and is wrong: the entry is in the log by then, and older members stop at it |

A refused raise must not stop an older member that replays it after a rollback, so the workers are checked before the member's own format. A restored backup
keeps its format. Before, it took the restoring build's.

The gate walks a command by reflection, but only while the active format is behind the build's. At other times a proposal costs one more parse, outside the
apply thread, and applying costs one size computation. Neither was timed.

## Running jobs

Maps of one build and reduces of another could write an output that neither would: other columns in some parts, or misread map output.

| Option | Result |
|---|---|
| Fail a job that meets two values of `Build.id()` | Every upgrade fails every job for as long as it takes |
| A number that developers raise when results change | One forgotten raise is a wrong answer |
| Bind the job to its submitter's build | No older client could submit |
| Start the job again under the new code | Needs the log to withdraw results and boundaries, and the scheduler to plan twice. Worth it only for an operator who ignores `can-stop` |
| **Bind it to the job code of most workers** | Chosen. The scheduler could already do without some workers, for cuts |

Job code is a digest of six modules and the libraries' versions. `can-stop` objects only for jobs whose code new jobs no longer get. My first rule, to keep
half of the workers for each job, never ends with an odd number of workers and a steady stream of jobs.

## What was shown

`RollingUpgradeTest` kills and restarts five machines in turn, into a copy of the build with protocol 6, format 6 and other job code. Old clients scan and
write throughout. No scan or write failed. Each scan's parts equalled an undisturbed run's, which `roost verify` accepted, and each file read back.
The times are from 8 cores of a 32-core machine with a load average of 40 to 70.

| Run | Scans | Writes | Time |
|---|---|---|---|
| Up, all five back, up, finish; no start-up caches | Not counted | Not counted | 242 s |
| Up, four back, up, finish; no start-up caches | 57 | 3,955 | 280 s |
| Up, one back, up, finish; no start-up caches | 40 | 2,303 | 157 s |
| The same, with the old build's caches | 36 | 1,732 | 128 s |
| For scale: the existing test of one rolling restart | | | 60 s |

So CI takes one machine back, and `-Droost.back=4` takes every worker and four metadata nodes.

Once, by script, with a full build whose `chown` was marked `since_format = 6`: it was refused with the command to run, and worked after `upgrade finish`.
A job left running by the last release failed after 35 s with its reason. That release's client was refused.

## Open

- Nothing makes a developer mark a new logged field. A test could compare `Command`'s fields with the last release's, once format 5 is released.
- The two builds of the test differ only in their numbers and one class. Only a real next release can show that its messages are compatible.
- A runner compares [only its own stage](bugs/old-command-wrong-answers.md) of a job's spec with its pipeline.

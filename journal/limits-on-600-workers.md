# The limits, on 600 workers

Follows [600 workers again](where-the-time-goes.md#600-workers-again), where the leader's absence of 3 s cost the analysts 90, a sick machine held two jobs, and the planned death missed its night.

## The questions

Calls are now [bounded](bounded-calls.md), but that was shown only on one machine. It can't hold 600 workers, their handshakes, or the connections of ten jobs to each.

1. Beside the analysts' 1,400 calls and one follow-up a second, and ten other jobs, does any call fail or wait over 15 s when a machine dies, the leader dies, or a machine starves?
2. What does each of those cost the night, and are all answers right?
3. What does a small job cost that grows with the workers?

The machines are those of the last run, so that the seconds compare: 100 of three cores with six workers each. Fewer can't hold 600 workers in memory.
The faults come straight after the two nights that the follow-ups need. The first run finds what to fix, and a second one tries the fixes.

# A worker that answered only pings was never cut off

**Found by** an independent model tester (`check5`: `tcp-closed-stops-work`, `tcp-closed-counts-as-copy`).

**How it showed.** A firewall dropped a worker's TCP port, and let UDP through. Writes and a small job hung, and unreadable copies counted as healthy.

**Cause.** Answers to pings kept the attempt to connect alive until its stall limit, which marked nothing. Any such answer would have cleared the mark, too.

**Fix.** A connection that stalls before it is made puts the node out of reach, until bytes come from it on a connection.

**Test.** `ShutPortTest`. **Cost.** Each caller loses up to 30 s before it knows.

# Long listings stalled all other requests, and cost the leader its workers

An independent tester, a model, had a hundred threads list a folder of 500,000 files. Another analyst's `put` did not end in 45 s, and in two runs of three the leader gave up every worker.

A listing ran on its connection's virtual thread, which nothing preempts. With a quick reader it never waited, so a few listings held all carriers. The gate counted requests, and not their work.

Now a listing fills each page after its first 128 entries in a seat of a second `FairGate`, which has half as many seats as the node has cores. It yields between pages, and holds no seat while it sends.

`ListingTurnsTest` fails without the turns. The tester's script now has the longest `put` at 4 s, where the idle cluster takes 2.8.

The cost is that one owner's long listings use at most half of a node's cores. A walk that passes over many entries which the caller may not see takes no turn for them.

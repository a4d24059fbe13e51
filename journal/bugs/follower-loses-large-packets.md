# One follower with a wrong MTU failed every listing

Found by an independent model tester (`core13`).

**How it showed.** The first metadata node followed, and lost packets of over 1,400 bytes. Each `ls` and `get` of a folder exited 5 after 33 s, beside four sound nodes.

**Cause.** A call to a node that answers pings gets 30 s, which was all of the client's patience. It gave up before it moved on, so a long-lived client stayed with that node too.

**Fix.** The client moves on before it gives up. A stalled try doesn't count against its patience, for as many tries as a minority has nodes.

**Test.** `MetaClientTest.norDoesOneThatShowsLifeAndNeverReplies`.

**Cost.** Each new command still loses 30 s at that node. A client whose calls stall at all five gives up after 90 s, where it took 30.

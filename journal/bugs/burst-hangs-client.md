# A burst of calls hung a client for good

An independent tester, a model, read 20,000 small files through one client, each on a virtual thread. About 4,000 reads ended, and then none ended or failed, with the client's cores full.
The leader's absence of two seconds did the same to a client that made 750 calls a second.

Each waiting call wanted a connection of its own, and a handshake costs several calls' time, so a backlog made more work. The calls that waited for a handshake polled a fair semaphore, whose every time-out walks its queue.
During an election, each call also ran a search of its own, and asked again five times a second. A read took its buffers, and a platform thread, before it waited.

Now calls wait in [lanes](../bounded-calls.md), where they hold nothing, and take over the connections of those that end. Reads wait for a turn before they take a buffer. One search for the leader serves all of a client's calls, and the first retry that gets through calls the others back.

`BurstTest`, `ElectionCrowdTest` and `WaitingReadTest` failed before: with a time-out, with 34,617 refusals for 2,000 calls, and with 1.4 GB of direct memory.

The cost is that a program which keeps over 128 streams open to one worker opens only 128 more each second.

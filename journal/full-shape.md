# Reaching 600 workers

## The data

Thirty million files of 400 bytes don't fit a local file system, so `roost generate --put` hands them to the client's tree put from memory.
As first written, the `full` shape gave neighbouring files neighbouring variants. A map of a dozen runs of files would then have fed about a
dozen reducers, which is no test of the shuffle. Names are now a permutation of the variants' order.

## One machine was not enough

Sixty workers ran on a busy 32-core machine, clean and with a death. On an idle one, 200 workers loaded 10 million files in 71 s, and then
did not finish a scan in the 2.5 minutes that were left: heartbeats failed, and the metadata nodes reported pauses. Each node has a session of
its own, and the kernel shared the cores equally among sessions, so the leader probably got no more than any of 400 workers and runners.
A second try with the workers at a lower priority, on the busy machine, was too slow to say anything. The cause is not confirmed, and the
storm below may have had a part in it.

## A storm of news

600 workers then ran on seven 8-core VMs, with the metadata on an eighth. The maps finished. When the shuffle began, workers with a
tenth of a core each missed their 3 s, and the scheduler gave up 5 to 7 a second from then on. After 190 s no reducer had finished and
the count of finished maps had fallen to 11,563, so the job was cancelled.

The leader was sending 440 MB/s. Each loss sent every worker the homes and the whole list of map outputs at once, which by arithmetic is
over 100 MB a round, and each worker rebuilt its plans from them. That silenced more workers. The list had an interval of 500 ms, but
losses bypassed it. The simulations could not show this, since messages cost them nothing.

| Option | Verdict |
|---|---|
| Wait longer before giving a worker up | No: every real death would cost more |
| Send only what changed | The right end, but it changes the protocol. Not built |
| **Give each job's news a budget of 24 MiB/s** | Chosen. A first loss goes at once, and a new digest always does. Small clusters never reach the budget |

The next scan finished, with 43 workers given up. That run also had workers without the optimising compiler, and with heaps of 128 MiB since
the VMs' memory had run out, so the pacing's part was not measured alone. The price is that at full size the news of a second loss can be about 5 s late.

Still open: why a starved worker stays silent for 3 s. Its session shares two carrier threads with its fetches, which is a guess.

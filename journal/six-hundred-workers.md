# The segments on 600 workers

Follows [full-shape.md](full-shape.md) and [segments.md](segments.md).

## The questions

One machine can't answer these. Its 32 cores starve 200 workers, its one disk can't be capped from outside for each of them, and loopback skips TLS.

1. Does a first night stay within 1.3 times one read as the workers grow, with the default buffer and with a small one? The release took 6.2 times on 600, since healthy homes were late. The cause was found only in a model, and it needs the first round of handshakes among 600 workers.
2. What do a later night, a follow-up, a death late in the reduces and the leader's death cost at 30 million files?

## The sums, before borrowing

Each machine has two cores, a disk of 50 MiB/s and 125 operations a second, three workers, and 6.5 GB in 150,000 files. That is 1.3 TB on 200.

| For one machine | Amount | Seconds |
|---|---|---|
| One read | 6.5 GB | 124, so the limit is 161 |
| The maps' cores | 15 core-seconds a GB, and 30 for handshakes among 600 | 65, beside the read |
| The shuffle across racks | 0.5 GB at 10 MiB/s | 48, beside the read |
| Planning, before the first map | 30 million files | 18, as last measured |
| The reduces' cores | 4.2 core-seconds a GB | 14 |

So the expected first night is 165 to 180 s, a miss, unless planning gets quicker. Twelve such machines come first: they show every cost that doesn't grow with the workers, for a twelfth of the price.

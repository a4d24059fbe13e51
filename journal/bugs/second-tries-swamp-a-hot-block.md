# Second tries swamped a hot block's holders

In [the run on 600 workers](../limits-on-600-workers.md), analysts read a thousand small files, some far more often than others. Beside a first night, a tenth of those reads waited over 40 s, and some over two minutes.
A dump of their process had 1,650 reads under way, with 6,700 requests, of which 5,600 stood in line for a holder.

All reads of a block went to one holder, whose link filled. Each read that was late then asked the other two as well, and the losers stayed in line and were served too. So a holder's queue tripled the load, and kept itself going.

Small reads now go to the holder that owes this client the fewest answers. One read in ten may ask a second holder early; the others do so only if the first is silent or very late. A loser that has not been sent is dropped.

Both cases of `HotBlockTest` failed before: one holder got all 600 reads, and late ones made 1,200 requests.
The cost is that in a burst of over 32 late reads from a holder that answers pings, the others wait ten times as long before they try another.

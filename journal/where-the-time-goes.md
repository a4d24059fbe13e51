# Where the time goes

## The questions

One machine can't answer these. It has the memory for four real workers, one disk, and no handshakes among hundreds.

1. **On 600 workers:** which of a first and a later night's fixed costs are left, and do analysts get their answers in time at the target's rates, also through a worker's and the leader's death? Why does a small buffer fail attempts? Twelve machines come first, for the costs that don't grow with the workers.
2. **On tens of real workers:** does the real night keep every machine's cores busy to its end, with a crowded region and with a death?
3. **On 2,000 workers:** what grows with the square of the workers, and does the leader keep up?

# Three limits were lower than the manual's

**Found by** an independent model tester (`limits4`), who tried each limit just below and above.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A name of 256 bytes failed `--whole-file` | A local disk takes 255 | The copy gets the name's end | `StreamJobTest.aWholeFileWithALongNameKeepsItsSuffix` |
| A counter's line of over 1,000 bytes was not counted | Stderr is read in pieces | A piece holds the longest name, and a longer line fails the attempt | `aLongCounterIsCounted`, `aCounterThatIsTooLongIsNotDropped` |
| A map had 998 counters, not 1,000 | Roost's own two counted | They don't | `AttemptTest.aMapHasAThousandCountersBesideRoostsOwn` |

**Cost.** None.

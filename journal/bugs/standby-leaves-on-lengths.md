# A standby left on the strength of the holders' file lengths

**Found by** the project's own review, as a lead that a test then confirmed.

**How it showed.** Holders with files of the right length counted as whole without a read. Their bytes may be rotten, or punched out by changes that were lost, and the standby's the only good ones.

**Cause.** Only a joiner verified its copy before another worker left on its word.

**Fix.** A holder of a group with standbys verifies every live byte before it reports the group's epoch. Its first round still goes by lengths and reports epoch 0, so its copy counts for readers and `fsck` meanwhile.

**Test.** `GroupStateTest.aHolderReadsItsCopyBeforeAStandbyMayLeaveOnItsWord`.

**Cost.** Three reads of such a group for each of its epochs.

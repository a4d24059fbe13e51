# A group whose only live copy was a standby's was never repaired

**Found by** the project's own review, as a lead that a test then confirmed.

**How it showed.** With all three holders dead and a whole standby, the group stayed at one copy.

**Cause.** Repair looked for a source among the holders only.

**Fix.** Standbys count as sources: for starting a move, for waiting on it, and for telling whether a joiner is stuck.

**Test.** `RelocationTest.aGroupWhoseOnlyLiveCopyIsAStandbysIsRepaired`.

**Cost.** None.

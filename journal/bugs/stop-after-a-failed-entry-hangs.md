# A stop just after a failed entry never ended

**Found by** a developer (a model), when the tests hung on a busy machine.

**How it showed.** `ReplicationTest` closed a member that had just reported a failure to apply an entry. Ratis's thread then spun for 24 minutes, until I ended it.

**Cause.** The failure is reported before Ratis catches it. A close in between waits for all committed entries, and Ratis's own close then does nothing. A real node halts at the report, so only tests could meet this.

**Fix.** After such a failure, `Ratis.close` lets Ratis begin its own close first.

**Test.** `ReplicationTest.aFailureToApplyIsReportedAndHoldsUpNoStop` holds the report for two seconds.

**Cost.** None for a real node.

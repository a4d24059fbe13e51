# A refused, unfinished or late night raised no alert

An independent tester (a model) found three cases. A refused scan raised nothing, and on a first night never would. After a change to gene tests, every night failed to write its loci, and showed a success. An import that outlasted the deadline gave the scan the next day's.

**Cause.** Only jobs have metrics. The deadline was a time of day, read when the scan began. `STARTS` was compared as text.

**Fix.** The night [records its end as a job](../night-without-state.md), two rules see a night that stops or never runs, and all steps share one deadline. Loci that can't be compared with the earlier night are written unmarked, so the next night mends itself.

**Tests.** In `NightScriptTest`, with promtool on real metrics: `everyStepThatFailsRaisesAnAlertFromTheFirstNightOn`, `lociAreWrittenThoughTheEarlierNightCannotBeRead` and `aNightHasOneDeadlineThoughItHasPassed`. Also `alerts-test.yml`.

**Cost.** A command, `job record`, and a logged field of format 8. Until the upgrade is finished, a refused import and a failure to write the loci raise no prompt alert.

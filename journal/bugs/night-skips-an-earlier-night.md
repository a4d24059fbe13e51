# After an outage, a night told old loci as new

**Found by** an independent tester, a model (`night-skips-earlier-night-after-outage`).

**How it showed.** The network was down for 33 s as the night looked for the last results. It marked its loci against the night before those, and exited 0.

**Cause.** `exists` asked a second time to show the error. If that succeeded, it answered by the first exit code: absent.

**Fix.** It asks once, and ends the night unless the cluster answers. The unit's next try goes on from there.

**Three more of the kind.**

- An earlier night that had lost its summary and all its parts passed for one of another kind, so the night succeeded with unmarked loci. Now that needs a summary.
- A retry looked for its running scan by the spelling of `RESULTS`. Slashes are now squeezed.
- A later night that died before its import raised no `RoostNightStopped`. The rule now compares `night-start` with `news`.

**Tests.** `NightScriptTest.anEarlierNightIsNotPassedOverForAnOutage`, `lociAreWrittenThough...` and `aRunningScanIsJoined...`, and a case in `alerts-test.yml`.

**Cost.** An outage that outlasts one command's patience now costs a try, and five minutes.

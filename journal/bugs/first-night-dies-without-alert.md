# A first night that died raised no alert

**Found by** an independent tester (a model), with `first-night-dies-without-alert`.

**Cause.** `RoostNightStopped` compares the last scan with the last `news`, and there was none.

**Fix.** The script records its start as `night-start`, and the rule fires for a start without any `news`.
A rule for a scan without `news` would have been shorter, but format 7 records none, so it would have paged throughout an upgrade.

**Test.** `NightScriptTest.aFirstNightThatDiesAfterItsScanRaisesAnAlert`.

**Cost.** One more command and one more ended job for each night.

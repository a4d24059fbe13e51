# Four nodes proved that nothing was missing, and lacked a saved file

**Found by** an independent tester (a model): `core/cold-start-trusts-dismissed-notaries`.

**How it showed.** `meta recover` dismissed the notaries, and a file was saved on three nodes. After a power cut two of those had empty folders, and the third was late. The four served without the file.

**Cause.** The old logs still named the dismissed panel, which knew of nothing later.

**Fix.** Four nodes wait for the fifth or for an operator. [No rule could be sound](../no-start-of-four.md).

**Tests.** `ColdStartTest.fourWaitForWhatOnlyTheFifthHasAfterADismissal` and `PanelSearchTest`.

**Cost.** A full stop with one metadata node dead needs `roost meta recover`.

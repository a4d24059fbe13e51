# A rolling restart went on past workers that nobody could reach

Found by an independent model tester (`operator3`: `unreachable-worker-counts`).

**How it showed.** Each worker came back with its port closed, and still reported. `can-stop` let all go. No file could be read, while `fsck`, `status` and `/health` said healthy.

**Cause.** A worker counted as cut off only once another had failed to call it, and on a quiet cluster none called.

**Fix.** `LinkChecks` has each live worker tried by another every 5 s. That is too slow for a script that asks right after a restart, so `can-stop` also tries the ports itself.
`status` no longer hides `hung` and `cut off` behind `draining`.

**Tests.** `CutsTest.aClosedPortIsFoundThoughNobodyHasAReasonToCallIt` in `meta`; `SickWorkersTest` in `cli`.

**Cost.** One connection for each worker every 5 s. `can-stop` must run where the workers can be reached, as any client.

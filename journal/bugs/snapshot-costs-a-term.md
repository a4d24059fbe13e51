# Installing a snapshot on a busy disk cost the leader its term

**Found by** one failure of `SlowRecoveryTest`, on a commit on which it had passed. With 80 ms added to every sync, it failed in the same way at the first try.

**Cause.** A member installs a snapshot by restarting Ratis, which takes some thirty syncs, and heartbeats waited for that. A leader that needed this member for its quorum stepped down after 1.5 s.
It was elected again, so only time was lost.

**Fix.** During the restart the member answers a heartbeat of its own term itself. That still proves what a read needs: no vote can be given until the restart has ended.

**Test.** `SlowRecoveryTest` now also makes the installation take three seconds. It fails without the fix.

**A second cause** showed once that was mended. `Headway` gave each piece of a snapshot the time for its own size, but a file's short last piece waits behind megabytes in the sockets. The leader then took itself for stuck.
The pieces' times now add up. A transfer that gets nowhere still ends after 15 s. `HeadwayTest` has the case.

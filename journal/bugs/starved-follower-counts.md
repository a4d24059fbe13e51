# A metadata follower that got no entries passed for caught up

**Found by** an independent model tester (`operator10`).

**How it showed.** One follower's link lost all large packets. `status` called it ready, and `can-stop` let another node stop. One more failure then stopped the service.

**Cause.** It heard the heartbeats, and any lag of up to 1,000 entries was tolerated, for any time.

**Fix.** `Arrears`: a follower that has lacked a committed entry for 5 s has not caught up. It still votes.

**Test.** `SickMemberTest.aFollowerThatGetsOnlyHeartbeatsDoesNotCount`.

**Cost.** None. The fault shows only once a change is too large for the link, and about 15 s later.

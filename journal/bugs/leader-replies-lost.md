# A client that gets the leader's pings and not its replies gives up

**Found by** an independent model tester (`clients14`), as a lead.

**How it showed.** Only the leader's TCP replies to one client were lost. `put` exited 5 after 91 s, and saved nothing.

**Cause,** by reading. A call goes through another node only when the leader shows no life, and this one answered pings. The leader's own check of large packets covers only its links to the other nodes.

**Fix.** The client tries the path, and then takes the detour: see [one view of health](../one-view-of-health.md). **Test.** The fault `replies-lost`.

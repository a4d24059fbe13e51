# A client that gets the leader's pings and not its replies gives up

**Open. Found by** an independent model tester (`clients14`), as a lead.

**How it showed.** Only the leader's TCP replies to one client were lost. `put` exited 5 after 91 s, and saved nothing.

**Cause,** by reading. A call goes through another node only when the leader shows no life, and this one answered pings. The leader's own check of large packets covers only its links to the other nodes.

No fix was tried, and there is no test.

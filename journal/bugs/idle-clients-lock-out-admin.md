# Idle clients locked out the admin

An independent tester, a model, opened 7,500 clients for one analyst, and left them idle. Everyone else's commands then failed, the admin's `withdraw` too, and said that the service was unavailable. By arithmetic, the runners of ten jobs on 600 workers would do the same.

All callers but nodes shared 6,000 places, first come, first served. An idle client kept its place by asking the leader for the list of members every 5 s. The refusal was never sent.

Now `Places` takes a place from the party that has the most, an idle one if it can, and a caller that gets none is told why.
That alone would make idle clients take turns at handshakes, so a member also tells them to ask more rarely the more of them it has, and one that has lost its connection asks any member.

Places kept for admins were the review's proposal. They would have left every other analyst locked out.

`PlacesTest` failed before. The cost is that on a node with 6,000 clients, an idle one learns of a replaced member only after two minutes.

# A joiner that lost power held up its sources' other repairs for five minutes

**Found by** an independent model tester (`core6`), as a lead from reading.

**Cause.** A worker lets four repairs of each urgency read across racks. A stream kept its permit until its time-out, which is long since repair may take bytes slowly. Those that waited showed life, so they tried no other source.

**Fix.** A repair that has waited 10 s takes the permits from streams whose reader has left a send waiting for 5 s. Those streams go on if their readers do.

**Test.** `LostPeersTest.lostJoinersHoldUpNoOtherRepair`. **Cost.** More than four can read at once if some of them are that slow.

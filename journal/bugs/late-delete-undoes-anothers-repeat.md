# A late S3 delete removed an object that had been acknowledged since

**Found by** an independent tester (a model). Alice's delete timed out. Bob saved the same bytes, which succeeded, and then her delete landed.

**Cause.** Only a logged change holds back earlier requests. The log refused Bob's change to her file, and the endpoint took that for success. A repeated completion of an upload, and a conditional delete of a missing key, also succeeded with no entry.

**Fix.** All three are logged. From format 8, any writer may log a description that changes nothing. Somebody who may only read no longer gets a success. Requests whose close is lost are also [ordered by their signatures' dates](../late-requests.md).

**Tests.** `OvertakingTest.aGuestsRepeatOfAnObjectHoldsBackItsOwnersDelete`; `guests`, `held_up` and `aDeleteThatWasHeldUpRemovesNothingNewer` in `S3WritesTest`.

**Cost.** One log entry for each such request. Another's repeat is unprotected until `upgrade finish`.

**Left.** A first try whose close is lost still lands if its repeat went through another endpoint. Neither endpoint sees anything odd, and the log doesn't know clients' clocks.

# One metadata node with old keys stopped the service

**Found by** a model that tested or reviewed the release.

**How it showed.** Every call failed once it met that node.

**Cause.** `MetaClient` threw a refused handshake without moving on.

**Fix.** Only a majority of refusals is final.

**Test.** `MetaClientTest.aMemberWithOtherKeysDoesNoMoreHarmThanADeadOne`. The tester's script holds. No cost was timed.

# Two machines behind one proxy refused each other's S3 writes

**Found by** an independent tester (a model), by reading.

**Cause.** The endpoint [compares the dates](../late-requests.md) of one analyst's requests from one address. Behind a proxy, the machine with the slower clock looked late, and got 503.

**Fix.** The address is the first in `X-Forwarded-For`, if there is one.

**Test.** `SuccessionsTest`.

**Left.** Through a tunnel or NAT, such a request looks exactly like one that was held up. To accept it would let that undo a later change.

# A withdrawn batch came in by a link that ends with a slash

Found by an independent model tester (`clients13`).

**How it showed.** `b2` was a link into a store, and was excluded. `latest -> b2/`, as tab completion types it, was imported with exit 0.

**Cause.** Java hands back a link's target as it is spelt. With the slash, `lstat` follows `b2`, so it was not seen as a link on the way.

**Fix.** `Links.targetOf` drops spare slashes. The worker's walk along the links to its disks had the same mistake, by reading, and uses it too.

**Test.** `ImporterTest.norByALinkWhoseTargetIsSpeltWithMoreSlashes`. **Cost.** One more look-up for each link. Not timed.

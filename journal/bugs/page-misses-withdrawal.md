# A node that was behind showed its page to a withdrawn analyst

**Found by** the project's own review.

**How it showed.** Her token still opened the overview, the metrics and the health check there.

**Cause.** The node fetches these with its own credential, and checked hers only against its own state.

**Fix.** While the cluster has a leader, each such request also makes a call in her name.

**Test.** `MadeUpClusterTest.aNodeThatHasMissedAWithdrawalShowsHerNothing`.

**Cost and limits.** One call for each of an analyst's requests. If no leader answers, the node goes by what it knows, so that the page can show an outage.

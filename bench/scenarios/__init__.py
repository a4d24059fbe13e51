"""Each scenario takes a cluster, checks its answers, and returns what it measured."""

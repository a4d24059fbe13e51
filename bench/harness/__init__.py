"""What the scenarios run on: clusters, counters and results."""

#!/usr/bin/env python3
"""A streaming combiner or reducer: adds up each key's numbers. Equal keys arrive together."""
import itertools
import sys

pairs = (line.split(b"\t") for line in sys.stdin.buffer)
for key, group in itertools.groupby(pairs, key=lambda pair: pair[0]):
    sys.stdout.buffer.write(b"%s\t%d\n" % (key, sum(int(count) for _, count in group)))

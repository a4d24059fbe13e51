#!/usr/bin/env python3
"""A streaming mapper: writes `word TAB 1` for each word on stdin."""
import sys

lines = 0
for line in sys.stdin.buffer:
    lines += 1
    sys.stdout.buffer.writelines(word + b"\t1\n" for word in line.split())
print(f"reporter:counter:words,lines,{lines}", file=sys.stderr)

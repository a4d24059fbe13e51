# Checking imported objects

**Problem.** An import [stored damaged objects](bugs/import-stores-damaged-object.md). The first idea was to read to the body's end, so that the SDK compares. Its source shows that this is too little: it checks only within one response, only the first checksum that it knows, and never the ETag. It skips MD5, and without a native library also CRC64NVME, which Amazon gives an object by default.

So the import computes the checksums itself, with the endpoint's digests, and the SDK's check is off.

| Case | Chosen | What lost |
|---|---|---|
| A true checksum and an ETag | The checksum decides | Comparing both refuses sound objects whose ETag only looks like an MD5 |
| An object in parts | One HEAD for the first part's size, and a guess that all are equal. After a mismatch, a HEAD for each | A HEAD for each part at once: 50 million requests for 400 TB in parts of 8 MB |
| An ETag with `-1`, or of encrypted parts | If it doesn't fit, two readings that agree overrule it | Refusing: Roost's own endpoint gives such ETags that are no checksum, and Amazon calls them opaque |
| A mismatch | Up to three readings, and then a report | Failing the job: one bad object would cost the night |

XXHASH checksums are not computed, so those objects are checked by their ETags. Only made-up stores were tried, and not Amazon.

## `SmallObjects` is gone

It was a second reader with a check of its own, which missed the same checksums. It could have stayed as a mere transport. But it took its region from a signed header, had never met Amazon, and every later rule would have had to hold on two paths.

Milliseconds of the reader's CPU for an object, over 3,000 objects of 20 kB from a made-up store on the loopback. Each row has two processes, run in turns on four crowded cores.

| | First round | Second | Third |
|---|---|---|---|
| With `SmallObjects` | 1.44, 1.67 | 0.56, 0.59 | 0.40, 0.55 |
| Now | 3.30, 4.07 | 1.03, 1.79 | 1.09, 1.57 |

By arithmetic, a millisecond more for each of 30 million objects is under a minute on 600 workers. A small cluster feels it: [before that reader](unattended-night.md#small-objects), 5,000 objects took about twice as long on three cores. That benchmark was not run again.

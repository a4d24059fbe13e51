# The sample weighs output, not input

## The problem

On twelve machines the last reduces of a `genomes` night ran alone for 90 s. Rows in a part went from 1,760 to 26,948, in one smooth hump over the
genome, so it was bias and not noise. Windows were drawn by stored bytes and all counted alike. But bgzip files with GT alone are a tenth of the stored bytes and
65 to 80% of the records, and in that cohort they covered the middle of the genome more.

## The fix, and its price

A window now weighs its map output for each stored byte, with 24 bytes added for each record. That is unbiased, but only a tenth of the windows carry most of the weight, so
ten for each reduce are worth about one and a half. Large inputs get 30, at two seeks each.

Exact boundaries are possible for a kept pipeline: each cell could keep a few of its keys, and the parts be cut after the maps. That would also spare a later night
its sample. [That was built later](parts-after-maps.md).

## Long lines

With lines of 12 MB no record starts in a 64 KiB window, and the release's sample found nothing: one reducer got every row. An empty window of a kept pipeline now reads on to its
first key. Once that has cost over 1 MiB, a task spends at most a thirty-second of the files that it draws from. Other pipelines don't read on, since one that emits from another thread would stop at a place that depends on timing.

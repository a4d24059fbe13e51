# Reusing decoded input

## Problem
The same files are scanned every night, and a night's time is that of reading them. Before building, arithmetic on the `night` shape
gave about 1.05 bits a call for lists or bitmaps without deflate, or 11% of the input, and 2% more for repeated headers. The shuffle,
about 8% of the input through uplinks of a fifth of the disks' speed, would then be the larger part: I expected 0.35 to 0.45 of a first
night. The size and the time were then measured on the built mechanism, not on a prototype. The kept form was 11.0%.

## Addressing it
Plans cut files in other places as soon as one file comes or goes, so a split can't be the key.

- **A position on every record**, so that any range is a filter. For BGZF a line's position is the block of the newline before it,
  and plain members make that harder. Every user's format would have to get it right too. Not built.
- **A fixed grid**, chosen. A task takes the 4 MiB cells whose middles its splits hold. The planner is untouched. The price is a search
  for a BGZF block at each border, and tasks that differ from their plan by up to 2 MiB at each end. The scan remembers a file's header, and
  the engine its first bytes, or each cell would cost two seeks.

## One copy or three
With one copy the scheduler must know where it is. That needs reports from the workers, block ranges in the core, and a weight against
balance, in which a miss costs nine times a hit. And a task whose borders have moved by a twentieth finds that twentieth on another
machine. At 11%, all three holders can have a copy within the 15% that was allowed. So idle workers pass packs on, the scheduler knows
nothing of it, and a death costs no decoding. Until the copies have spread, or on a cluster that is never idle, a task finds its cells
only if it runs where they were made.

## The first night
Writing 11% on a disk-bound night would cost over the 10% that was allowed. Packs wait in 64 MiB of the worker's memory, and beyond that
get 8% of the bytes read. **The benchmark's packs fit in that memory, and a real cohort's don't.** By arithmetic, a real first night is
up to 8% slower and keeps about 70% of the cells, the second decodes the rest, and only the third is fully covered. Decoding the rest on
idle disks would need the job's code after the job has ended, and was not built.

On `small` without throttles, nothing waits for a disk, and encoding is pure cost (see the kernel's figures). So a task on course to
take under a second keeps only its first 4 MiB.

## Deletion
A pack holds cells of many files, and 1% of withdrawals touches most packs. Rewriting them would move 22% of the data on each holder, so
dead cells are punched out. A pack can arrive after its source has gone, so each write brings on another round of reconciling.

## Did it pay?
The bar was a second night of half the first, and the first two runs missed it, at 0.54 and 0.60. The third nights of those runs took
0.52 and 0.45, though a worker died in them. The difference was in bytes across racks (150 against 111 MB), not in the kept form. I kept
the mechanism on that evidence. Plain text then took 0.25. My estimate had left out the sample, the reducers' time and the scheduler's backups.

# Reading the table

## Problem

The hand-written splitter of `0058348` split a short row again on white space, which shifted its columns, and could not read a line
break in quotes. It made a string of every cell and kept 8 bytes for each chosen one. Every machine reads the table before a
night's reducers can start, and 5,000 phenotypes of 200,000 samples would have been 8 GB.

## Choices

**FastCSV**, because its callback hands over characters in place, so a number costs no object. Commons CSV makes a string of each cell
and was not timed. Numbers of over 15 digits, as pandas writes them, go to FastDoubleParser.

**Blocks in parallel, until that is unsafe.** A cut at a line's end may fall inside quotes, and only a parser that started at the top can
know. But the first such cut leaves a cell with a line break in the block before it, whose own start was sound. So blocks are parsed
independently, and from the first with such a cell, or a bad row, one thread reads on. Blocks have a fixed size (512 Ki characters, for a
core's cache; not tuned), so the outcome doesn't depend on the machine.

**Loose quotes.** `"Big" Jim` in a column that nobody chose is harmless, and is accepted. Across lines the same leniency lets a stray quote
swallow rows, so the single thread is strict.

**Collinearity from a sample of rows.** Columns that are independent in some rows are so in all. Each phenotype tries about 64 more rows
than it has columns, with one of each level and one in which each number differs. Only a failure takes all rows.

**Runs of 1,024 values** are stored as bytes or as scaled integers where that gives every value back exactly.

## Numbers

One new JVM, 4 processors, Serial GC, on a 32-core machine with a load of 20 to 27, so they only guide. The release's times include
its models, which are now built elsewhere, and it needed a larger heap: the rows don't compare like with like.

| Table | `0058348` | Parallel blocks | Buffers reused, reading overlapped, NA without a string |
|---|---|---|---|
| 500,000 × 120 of 4 or 5 decimals, 460 MB | 21.0 s | 4.4, 4.4, 4.8 s | 3.2, 3.4, 3.9 s |
| The same, 21 columns chosen | | 2.8 s | 1.9 s |
| 500,000 × 30, ten of 17 digits, 188 MB | 7.5 s | 2.8 s | 1.6 s |
| 40,000 × 5,020, 1.3 GB | | 9.3 s | 8.9 s |

The last column's three changes were not timed apart. Before them, collections stopped all threads for 1.2 s of 4.4, and FastCSV and
number parsing each had 15% of the samples. What is left, about 130 ns of CPU a cell with start-up and compiling, is far from the
hardware's limit. A parser of our own on bytes would be the next step, at the price of the library.

**Ids in one string.** A profile of 500,000 rows gave a quarter of its samples to making the ids' strings and putting them in a `HashMap`, and the collector then copied
them. They now lie end to end, with an open table of hashes. On two cores of an idle EPYC with AVX2, three JVMs each, for 104 MB:

| Seconds; CPU seconds | In a new JVM | The fourth time |
|---|---|---|
| A `HashMap` of strings | 1.35 to 1.47; 2.24 to 2.37 | 0.80 to 0.86; 1.07 to 1.14 |
| `NumberedTexts` | 0.92 to 1.00; 1.71 to 1.92 | 0.46 to 0.55; 0.77 to 0.84 |

That is about 70 ns of CPU a cell, in a flat profile. The file's disk needs 2 s at 50 MiB/s and 0.5 s at 200 MB/s, so I stopped there.
Marking runs without a missing value, to skip them in `present`, gained nothing that a busy machine could show, and was left out.

## Holding nothing up

On twelve capped machines, `genomes` started its maps after about 10 s in three first nights of four, and after 5 in the other. Maps had long been free to start without the table,
and homes already read it beside them. But the check shared the first sample task, which ran where that task's windows were. Half of the racks hold no copy, so it usually waited
for 95 MB to cross links of 10 MB/s. The check is now a task without windows, on a holder. The gatherer no longer waits for the table either, nor has it checksummed again when it ends.

Twelve workers on one idle machine, with Roost's own throttles (50 MiB/s and 8 ms for a disk, 20 MiB/s for an uplink), 1.7 GB of `genomes`, and a new copy of the 104 MB table for each job.
The second row has both changes and the quicker ids, which were not timed apart. Seconds, of every run:

| | Start to first map: first night | Later night | Last map to first part: first night | Later night |
|---|---|---|---|---|
| Before | 8.4, 8.1, 7.5 | 9.5, 6.9, 6.4 | 7.0, 7.0, 7.0 | 3.8, 2.8, 3.1 |
| After | 6.2, 5.9, 6.1 | 6.6, 6.1, 7.1 | 6.6, 7.2, 6.7 | 2.8, 3.6, 2.8 |

So the slow starts are gone, and nothing else changed beyond noise. The gatherer takes 1.3 to 2.1 s either way. Its change should show only where the table has left the page cache, which was not measured.

**The roofline** for the check is one read and one parse: 2 s and 1 s here, or 2 s if they overlapped. The sample ends after 2 to 3 s. By arithmetic the other 3 s are the holder's writes, of
its staged copy and of its share of the rack's cache, which the throttles charge at once and a real kernel defers. A check that streamed the stored file would avoid those, but `Check` is given paths.

**Delivering only the chosen columns, in binary, was not built.** For `genomes` they would be 48 MB, not 104. But a task's output is stored three times before another may read it, and
its one crossing of racks takes 4.6 s at 10 MB/s. With 3 s for the check before that and 3 s of delivery after, reducers would have it at about 11 s, where the text is delivered and parsed by 8 to 11.
It would pay for a few columns of a table with thousands, and needs a phase of its own, with logged output. The manual tells users to cut such a table.

## Thousands separators

A column such as `3.450 2.980 4.105` has no exact rule. Kilograms with a decimal point and grams with a separator give the same bytes, so any rule
misreads or refuses one of them, and three decimals are common in real data. It is a stated limit, and the summary names the column.

A column may be grouped only if each number is whole, or has the form `9.271`: one to three digits without a leading zero, and three after the point. Most columns are cleared by their first cell.
Among the rest, honest ones come from two kinds of writer.

| Writer | Leaves | So the sign of grouping is |
|---|---|---|
| Three decimals always | `9.270` and `812.000`, and sometimes a bare `0` or `-9` that was put in later | A last zero beside any other bare whole number |
| As few as needed | `9.27` in a tenth of its cells, which clears the column, so only tiny tables remain | A whole number over twice the largest decimal |

Refusing every such column that has a whole number would refuse `9.271 12 11.455`. A column in which all values have the form, such as birth weights, has no sign at all:
body mass indexes to three decimals look the same. It is read as decimals and named in the summary, which replaces the note that every table with semicolons got.

Another 184 rewritings of four tables found one more fault, a level padded with NULs, which is now trimmed. A level with a full stop after it is still a level of its own, listed with its count.

## Wrong guesses

- The JDK's `GZIPInputStream` was thought safe. It takes a later member whose header is cut for the end of the file. Commons Compress refuses it.
- FastCSV 4.2 accepts a quote that is still open at the end of the file, with all later rows in it. A last row is added that is an error only then.
- Of 126 spreadsheet-style rewritings of two tables, two kinds were misread. A row of totals made a case/control phenotype linear, and is now
  refused. I also took `9.271` for 9271 to be undecidable. One cell is, but [a column](#thousands-separators) often is not.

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

## Wrong guesses

- The JDK's `GZIPInputStream` was thought safe. It takes a later member whose header is cut for the end of the file. Commons Compress refuses it.
- FastCSV 4.2 accepts a quote that is still open at the end of the file, with all later rows in it. A last row is added that is an error only then.
- Of 126 spreadsheet-style rewritings of two tables, two kinds were misread. A row of totals made a case/control phenotype linear, and is now
  refused. `9.271` for 9271 can't be told from a decimal, so a table with semicolons only gets a line in the summary.

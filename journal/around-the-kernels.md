# Around the kernels

What a night costs outside its statistics.

## Parquet

The library's column writers hash, compare and count every cell by itself, though seven of a row's cells are its variant's. Roost now fills the pages, and leaves the library their levels, headers and footers.
A row of 1,000 phenotypes took 1,370 ns, and takes 570. The pages have the same sizes but for two columns that lost their dictionaries, which adds 1% to the bytes.

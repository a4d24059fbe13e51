# The cost of exactness

`939f4c9` and `8181c8de` took turns, three runs each,
on one 32-core AMD EPYC VM with no caps.

```sh
bench/run load nights closes --shape small --cohort-flags='--bytes 1g' --seed 51 --racks 2 --dir DIR
bench/phenotypes linear:1 case-control:1 --dir DIR2 --cohort-flags='--shape night --bytes 100m --seed 22'
```

| | `939f4c9` | `8181c8de` |
|---|---|---|
| Loading 1 GB, s | 3.1, 2.7, 2.8 | 2.9, 2.8, 2.9 |
| Its first night, s | 3.6, 3.5, 4.0 | 2.2, 2.5, 2.4 |
| Its later night, s | 1.1, 1.4, 1.3 | 1.1, 1.1, 1.1 |
| Closes of 4 KiB a second, from 64 threads of one client | 4,404, 4,142, 4,030 | 2,773, 2,940, 2,316 |
| The same from 64 clients | 1,746, 1,652, 1,816 | 1,041, 1,191, 987 |
| Reads of 4 KiB a second, from 64 clients | 6,353, 6,825, 7,634 | 6,397, 7,807, 6,369 |
| A later night of 425 variants and 200,000 samples, one linear phenotype, s | 3.7, 3.3, 3.9 | 3.6, 3.2, 3.7 |
| The same, case/control, s | 2.2, 2.0, 2.2 | 20.3, 17.8, 19.4 |
| Its runners' CPU, s | 15, 15, 15 | 67, 60, 67 |

The first night is no faster: a repeat with `aea49859` gave 1.8 to 2.3 s for both commits.
By the medians, one client closes a third fewer files, and 64 clients two fifths fewer. Each save now waits for [a worker's witness](../docs/storage.md#ids), and here all nodes sync to one disk.
A case/control row of 200,000 samples and 10 covariates takes about 120 ms more CPU, and a million such variants about 33 more core-hours.

## Many phenotypes, before the full fits

Later nights, on 35,664 variants of `night` and 19,239 of `genomes`, with the kernel of `7a0d38e2`. Three workers share six cores of a 32-core AMD EPYC with AVX2, with no caps.
Other runs of this table used other cores and the same disk, which slowed the short ones most. `roost verify` fitted four rows of each run's first and last phenotype again.

```sh
taskset -c 0-5 bench/phenotypes linear:100 case-control:100:0.3 --dir /tmp/many --cohort-flags='--shape night --bytes 8g --seed 22'     # and genomes, 2500m, seed 24. Case/control now takes hours
```

| Seconds | Each phenotype lacks | 1 phenotype | 10 | 100 |
|---|---|---|---|---|
| `night`, linear | 3% | 5.1, 4.0, 4.0, 5.9, 5.9, 4.7 | 12.3, 11.3, 8.6 | 30.3, 30.3, 30.0 |
| | 30% | 4.2 | 13.9 | 55.5 |
| `night`, case/control with 1 case in 100 | 3% | 12.3, 5.5, 4.5 | 28.0, 14.0 | 68.6, 63.0 |
| | 30% | Not measured | 12.5 | 64.2 |
| `genomes`, linear | 3% | 10.7, 9.7, 7.2, 10.0, 9.7, 6.3, 5.2 | 9.5 | 29.1 |
| | 30% | 8.0, 11.2, 5.2 | 13.8 | 63.3 |
| `genomes`, case/control | 3% | 6.1, 6.7, 5.5 | 19.6 | 78.5 |
| | 30% | 4.7 | 16.2 | 73.5 |

5,000 phenotypes of 50,000 samples and 3,474 variants, with `--max-p 0.001` and `--memory 6g`, took 109 s if linear and 460 s if case/control.

Debian's plink2 2.00a3.5 ran on six cores of that machine, with the same tables, and PGEN files of like frequencies and missing calls. It is older than plink2's method for sparse variants.
A row's time is the difference between two runs of 12 to 1,800 variants. The seconds are that time for all the variants above, **by arithmetic**.

| plink2, with 3% lacking: ms a row; seconds | 1 phenotype | 10 | 100 |
|---|---|---|---|
| `night`, linear | 4.6; 160 | 4.7; 1,700 | 4.6; 16,000 |
| `night`, case/control | 4.8; 170 | 5.6; 2,000 | Not run |
| `genomes`, linear | 22; 430 | 20; 3,900 | Not run |
| `genomes`, case/control | 23; 440 | 23; 4,400 | Not run |

The reducer alone, from values in memory to text, is still far from the time that a core needs for its multiply-adds. [The journal](many-phenotypes.md) says where the rest goes.

| µs of one core for a linear row | Least, with AVX2; AVX-512 | Measured, with AVX2 |
|---|---|---|
| `night`, 1 phenotype | 25; 13 | 280 to 320 |
| `genomes`, 1 phenotype | 56; 28 | 295 to 320 |
| `night`, one of 100 | 3.9; 2.0 | 31 |

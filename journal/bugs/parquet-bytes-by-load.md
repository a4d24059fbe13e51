# Two loads of a cohort give the same rows in other Parquet bytes

**Found by** a developer (a model), who compared the digests of two runs.

**How it showed.** Four VCF files were put twice on one cluster, and each copy was scanned with `--format parquet`. The files' digests differed. Read with pyarrow, all 5,996 rows were equal to the bit, also with five parts in place of one.

**Cause.** By reading: each piece of a part writes its own row groups, and where pieces are cut depends on the stored input.

**No promise is broken,** and no row differs. Equal bytes would need each part to be encoded again by one task. That was not tried. The guarantees promise equal bytes only for the same stored input. The manual said "the same data", and now agrees with them. It has no test.

# `results --id` missed a name beside a comma

Found by an independent tester (a model): `id-misses-a-name-beside-a-comma`.

**How it showed.** The ID `rs7,1:1000_C_T` was found by `--extract`, and not by `--id`.

**Cause.** `IdChoice` split an ID by a rule of its own.

**Fix.** It uses the scan's, `VariantId.names`.

**Tests.** `FormatsTest` in scan-results.

# `--against` called unchanged loci gone

Found by an independent tester (a model): `loci-gone-under-a-stricter-max-p`.

**How it showed.** After a scan with `--max-p 1.7e-11`, loci at 4e-10 were `gone`. By the same tester's leads, all probes at position 0 were one locus, and two kinds of test were compared without a word.

**Cause.** A result recorded that it was cut, but not where.

**Fix.** The summary has the limit. A locus that the limit would hide is `unknown`, whichever result was cut, and a message says so. An earlier release's result gets only a message. Comparing both at the lower limit was rejected, since it would hide tonight's hits. Each unplaced probe is a locus.

**Tests.** `LociTest`.

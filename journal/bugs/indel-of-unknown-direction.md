# An indel with `PR` joined the wrong variant

Found by independent model testers of the release.

**How it showed.** PLINK wrote the deletion CA>C as C>CA. It was pooled with another batch's insertion, and a hit of P = 2e-10 vanished.

**Cause.** Both directions of an indel are sound variants at one position, and the join went by alleles alone.

**Fix.** `DoubtfulIndels` leaves such a record out, and counts it, if other batches have both directions or its match has another ID of the same kind. An indel that no batch has without `PR` takes no calls from ALT `.`. Records with ALT `.` no longer bear on the direction at all: they fit either.

**Test.** `PlinkBatchesTest`, and the case `pr-indel-of-unknown-direction`. **Cost.** A batch's samples are missing at those indels.

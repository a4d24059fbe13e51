# Tries with a withdrawn or replaced credential left no trace

**Found by** a model that listed what the manual admits.

**How it showed.** After a file was lost, the trail could not say whether anybody still used it.

**Cause.** Such a caller is refused in the handshake, before any service sees it.

**Fix.** A metadata node records a refused `connect`, once a minute for each analyst. Only a caller who has proved the key gets that far, so a stranger can't fill the trail.

**Test.** `RotationTest.aWithdrawnAnalystGetsOnlyARotatedOne`.

**Cost and limits.** Up to five entries a minute for each such analyst. Workers and the page's tokens record nothing.

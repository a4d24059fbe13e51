# Finds that are open, with their causes

Found by the independent model testers named here. None has a fix or a test yet. The README says what to avoid.

| Find | Tester | Cause |
|---|---|---|
| A slow start passes for lost changes | `core7` | Since `49579d9b`: `Copies.isKnownToLack` counts a holder that has not reported yet |

# Finds that are open, with their causes

Found by the independent model testers named here. None has a fix or a test yet. The README says what to avoid.

| Find | Tester | Cause |
|---|---|---|

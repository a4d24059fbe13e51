# A restored folder's trail showed nobody else

Found by an independent tester (a model).

**How it showed.** After an analyst removed and restored her top folder, or renamed it and back, `audit --path` showed only her own entries.

**Cause.** She saw others' entries only since her link was made, and a move makes it anew.

**Fix.** From format 6, a hosted folder that leaves its path leaves a *tenure*: its host, the log indexes between which it lay there, and a digest of the path. She sees the entries of all her tenures. A read also carries the index at which it was answered, since it is logged later, when the path may be another's.

**Test.** `AuditTrailTest.aHostKeepsHerFoldersPastThroughRemovalsAndMovesButGetsNobodyElses` and `aReadThatIsLoggedLateGoesToTheHostOfItsTime`.

**Rejected.** Keeping the link's first index through moves would show her the entries of whoever had the path in between. Storing hosts with each entry takes a walk for each read, and misses scans of a folder above.

**Left.** Moves before `upgrade finish` leave no tenure. Admins see those entries.

**Cost.** About 60 bytes for each such move or removal. Her later ones delete those that the trail has outgrown.

# `restore` brought back an older version in a large trash

**Found by** an independent tester (a model).

**How it showed.** A path's first version was in the trash, and 10,500 other removals had followed. A `restore` raced the `rm` of the second version. Both succeeded, and the path had the first.

**Cause.** The log looked for a later removal on one page of the trash, which ends after 10,000 removals of any path.

**Fix.** The client makes the search, over all pages, as a condition of its command. The log already holds a command back if one of its paths has changed since its conditions were checked. So it works in every format.
A search of all pages in the log was rejected: its work has no bound, and it would wait for `upgrade finish`. Every other reader of the trash follows the pages to their end.

**Test.** `RestoreLatestTest`.

**Cost.** One more listing for each `restore`, from the removal that it found. A client of an earlier release keeps the bug.

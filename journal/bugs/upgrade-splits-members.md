# After an upgrade from format 1, the metadata nodes disagreed and saved files vanished

**Found by** an independent model tester (`operator1`: `upgrade-splits-members`).

**How it showed.** One node was down while a job started and a folder was removed. After the upgrade it replayed those entries, freed blocks that
the others held, and as leader acknowledged commits that the others refused.

**Cause.** Format 2 changed how a removal waits for jobs, and applied the new rule to old entries too.

**Fix.** Every entry applies by the rules of its format. Format 4 says so in each entry. Earlier ones are told apart by fields that they added, which
the first worker to register after an upgrade brings. A client's removal under format 2, before any worker has registered, would still replay as format 1.
Making every member take the first leader's snapshot was considered: it needs no old rules, but leaves one copy of the state while it runs.

**Test.** `ReplayTest`. **Cost.** The old rules stay in the code. Members that an earlier upgrade has already split are not mended.

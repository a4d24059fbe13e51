# A restore gave groups to stale copies, and destroyed newer files

**Found by** an independent model tester (`operator1`), from a lead of another (`operator`).

**How it showed.** Three drained machines were started for a restore, as the manual says. They still had large files that were purged after the backup. They got the groups, and 20 of 30 newer files were then deleted from their only holders.

**Cause.** `Relocation` ranked copies by a group's total bytes.

**Fix.** Workers list their bytes block by block, and the copy with the newer block ranks higher (`CopyRanking`). One of the three places goes to a copy with bytes that the best two lack, since those may be parts.
The command ranks before it logs, as no entry could list every block. An entry without ranks applies as before.

**Rejected.** Choosing the three that cover the most bytes: three generations of stale copies, each with purged files of its own, would still win.

**Tests.** `RelocationTest`.

**Cost.** Where a stale copy takes the third place, the newer blocks have two copies until it has fetched them.

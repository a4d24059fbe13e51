# A guest kept her subfolder after she left the group

**Found by** an independent model tester, on a running cluster. Dora, who could write as a member of `@lab`, shared her subfolder with `--write dora`. After she was taken out of the group, she read and purged a file that the owner had put there.

**Cause.** Her own share gave her the right to write, on which her ownership rests.

**Fix.** Only admins, and those who own a top folder or one that names them as a writer (as after `chown`), give the right to write. A guest's shares for reading stay, also one that names herself.

**Test.** `RightsTest.aGuestCannotMakeHerRightToWriteOutlastHerGroup`. **Cost.** None.

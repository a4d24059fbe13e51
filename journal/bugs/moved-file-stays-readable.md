# A file that was moved out of a share stayed readable

**Found by** a model that checked the release (S16).

**How it showed.** After `mv /shared/f /private/f`, a former reader went on reading the file if she had it open, and could open it anew in any snapshot of `/shared`.

**Cause.** A ticket rested on the folder that was listed, and a snapshot's rights on its source. No move made a worker check a ticket again.

**Fix.** Both rights now rest on where the entry is.

- `Leavers` closes what has left a snapshot's source to those who may not read its new place. It stores nothing, so it covers earlier moves too. The source's hosts are exempt, so no guest can spoil their freeze.
- From format 6, a ticket names its file and that file's folder, and `OpenFiles` records where a file goes. A move out of a share makes workers ask again. One answer serves a whole folder, unless a file has left it.

**Rejected.** Closing the whole snapshot takes far more than was moved. Letting a job read the rest would change its result without a word, so the job is refused.
Counting the move as a revocation would make every jar map its input again after each move out of a drop folder.

**What the first fix broke.** An independent tester (a model) found these. Listings left closed entries out, so `export` wrote a part of a result and exited 0: they are refused now, also through S3. A purge dropped a file's row while its bytes were still there, so the rows of the last 100,000 freed files stay. A purge of its former folder stopped the owner's own read. A scan was refused for a `_` snapshot that it skips. Other jobs still are, since their code could read it.

**A wrong guess.** Two looks on paper held that a worker would have to ask about every file, and that a move would have to change a freeze.

**Tests.** `PrivacyTest.aFileThatIsMovedOutOfAShareIsClosedInSnapshotsToo`, `aJobReadsAllOfASnapshotOrIsRefused`, `AccessTest.aMoveOutOfAShareEndsOpenReadsOfJustWhatWasMoved`, and the rule in `RightsModelTest`.

**Cost and limits.** A ticket has about 30 bytes more, and a moved file a row of 25. A reader's job or listing looks at each entry that has changed since its snapshot. None of this was timed.
A reader loses a freeze whose files were archived in a private folder, until that is shared. A running job keeps its input, a jar what it kept, and `du` counts what is closed.

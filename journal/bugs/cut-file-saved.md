# A copy whose source failed saved a cut file

**Found by** a model that read the manual's warnings.

**How it showed.** With a damaged source, `distcp -direct`, `hadoop fs -cp -d` and `copyFromLocalFile` failed, but left the file's start under its final name.

**Cause.** Hadoop's two copy loops close their target in a `finally`, and a close saves.

**Fix.** Both loops close a finished stream themselves, and only a failed one through `IOUtils.cleanupWithLogger`. `Callers` sees that on the stack, and the stream aborts. It also offers Hadoop's `abort`.
To abort at every quiet close would lose files, since many programs close a finished stream that way. If Hadoop renames a loop, the old behaviour returns. Only Hadoop 3.5.0 was run.

**Tests.** `ConnectorTest.aDirectCopyWhoseSourceFailsSavesNothing` and `aWriterMayAbortOrCloseQuietly`.

## What stays open

| Case | Why |
|---|---|
| A Java `close` after the writer's own exception | The stream gets the same calls as for a shorter file. A separate commit would silently drop the files of all programs that only close. `WriteTest` shows it |
| `put -` after its producer crashed | A pipe ends in the same way in both cases, and the exit status goes to the shell, often before Roost has started. Nor would a status decide, since `grep` exits 1 with whole output. `FileCommandsTest` shows it |
| `put` or `import` while a writer pauses that is another user's, is on another machine, or has closed the file | Size and time stand still, and nothing else can be seen. `ImporterTest` shows it. The next import reports the file as changed |

## A paused writer that can be seen

`put` and `import` saved its half-written file, with exit 0. Now `UnfinishedFiles` looks for the file in `/proc/*/fd`. A confined task sees no other process, so `roost import` looks on its own machine, and hands the names to the job. Only write-only descriptors count: programs hand over whole temporary files that they keep open both ways. The command's own log is exempt.

**Tests.** `ImporterTest.aFileThatIsStillOpenForWritingIsLeftForLater` and its neighbour; `FileCommandsTest.anImportLeavesOutWhatIsStillWrittenOnTheCommandsMachine`.

**Cost.** One pass over the visible descriptors, repeated only for a file that is newer than it, and one more `lstat` for each file. That was not timed. A worker of the earlier release fails an import that names such a file.

I first tried Linux's read lease, which is refused while a file is open for writing. It told the two apart for the file's owner, but any other user got `EACCES` in both cases, and workers don't own their sources.

## Behind links, and from `scp`

An independent tester (a model) found three gaps.

| Gap | Cause | Outcome |
|---|---|---|
| `import` saved a cut file that its source named through a link | The command kept only descriptors whose real path lay below the source | It also walks the source's first 10,000 names, shallowest first. **Links beyond those are still missed on a network file system.** Handing the job every open file's path would tell others unrelated names, and would fail most imports on older workers |
| `put` saved one through a hard link with another name | It looked only at descriptors with the same last name | A file with several links is also sought by its inode, which Linux shows since 5.14 |
| `put` saved a stalled `scp` upload | The server makes itself undumpable, which hides its descriptors from all but root | The command asks for a read lease, through `HiddenWriters` (now [with fanotify](import-misses-hidden-writers.md)). That serves only the file's owner and root, and only on local disks: NFS refuses a lease whenever it holds no delegation. The Java client has no native call for it |

**Tests.** `ImporterTest.theCommandFindsAWriterBehindSymbolicLinks` and `andOneBehindAHardLink`; `FileCommandsTest.aWriterWhoseDescriptorCannotBeSeenIsFoundToo`.

**Cost.** That walk before each import, and one more `stat` for each file. Neither was timed.

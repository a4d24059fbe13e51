# Four smaller ways in which `each` lost or misread something

**Found by** an independent tester (a model), with `each-ref-drops-closed-files`, `each-lets-a-shell-misread-a-name`, `each-drops-one-name` and `each-loses-runs-if-output-is-taken`.

**How it showed.** A `--ref` folder lacked a closed snapshot. `env bash -c 'cat {}'` misread a name. `out/part-2000000000` vanished. A job whose output's path was taken kept no run.

**Cause.** In that order: a plain listing; a look at only the first word; the job's end purges that name; and only one error code kept runs.

**Fix.** References are listed as for a read. `Scripts` finds code anywhere in the command line. That name fails its run, which needs no new format. From format 8, every failure but a lack of space or of a right keeps the runs.

**Test.** `ScriptsTest`; in `EachTest`, `aReferenceWithAClosedSnapshotIsRefused`, `aNameThatTheJobsEndWouldRemoveFailsItsRun` and `finishedRunsAreKeptIfTheOutputsPathIsTakenMeanwhile`.

**Cost.** A placeholder in text after `-c` or `-e` is taken for code, so odd names are refused there.

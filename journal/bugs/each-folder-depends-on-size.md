# A run's shell depended on its input's size, and references looked empty

**Found by** an independent tester (a model), with `each-runs-script-by-another-shell` and `each-ref-folder-looks-empty`.

**How it showed.** A script without `#!` ran in bash for small files and in sh for large ones. `find` and `tar` saw nothing in a `--ref` folder. Both jobs succeeded with wrong answers.

**Cause.** Only runs with a mounted input started through `unshare`. References were symbolic links.

**Fix.** Every run starts in the same steps, and all inputs and references are bound to their names. An unconfined runner makes hard links for references. Roost's own tools no longer depend on `--cmdenv PATH`.

**Test.** `EachTest.aRunSeesTheSameShellAndFolderWhateverItsInputsSize`, `LauncherTest.theJobsPathNeedNotHaveRoostsOwnTools`.

**Cost.** See [whole runs](../whole-runs.md#one-start). A small input can no longer be renamed or removed.

# `import` saved a stalled `scp`, and looking for one failed other writers

**Found by** an independent tester (a model), with `import-saves-stalled-scp-in-large-source` and `probe-fails-writers`.

**How it showed.** Beyond a source's first 10,000 names, half a file was stored with exit 0. And while `put` or `import` ran, 59 of 1.7 million non-blocking opens of the source's files failed with EAGAIN.

**Cause.** The command asked for hidden writers only in a bounded walk. It asked with a read lease, which refuses such opens while it is held. So a longer walk would have made the second bug worse.

**Fix.** The command walks all of a source that lies on local disks. It asks fanotify in place of the lease (`IgnoreMarks`). Linux accepts an ignore mark on a file that is open for writing, but doesn't keep it, so its removal fails. That disturbs nobody, and also works for other users' files.
The kernel's source has this rule, with a comment. A kernel without it would show no hidden writer, and `HiddenWritersTest` would fail there.

I first looked for a way to hold the lease for no time, or to ask only when a hidden process exists. There is none, and an analyst always has hidden processes beside her.

**Tests.** `HiddenWritersTest`.

**Cost and limits.** A probe took 13 µs from Python, and closing the group, as each command does at its exit, 0.2 to 13 ms in four tries on a busy machine. An import of a local folder walks it once more before it starts. Another user's file that is open both ways is now left out too.
Before Linux 5.13 the lease remains. On a network file system the walk still ends after 10,000 names, which `ImporterTest` shows as a known bug.

**A later tester** had a stalled file saved under its folder's second name, as with a link `latest`. The walk entered each folder once, and the import takes it under every name. Now only a loop ends the walk. The test is `andOneUnderEachNameOfItsFolder`.

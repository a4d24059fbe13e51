# The archive

## The problem

Installing meant copying a build folder, with a link to the builder's JDK, and training its start-up caches again on every machine,
since the option files named the caches by absolute path. The options below were compared on paper.

| For | Option | Verdict |
|---|---|---|
| Java | Use each machine's JDK 25 | A cache suits one JDK build only, and is skipped in silence on another |
| Java | **Ship a `jlink` runtime, and train on it** | Chosen. The price is that a Java update needs a new archive |
| Caches | **The launcher names them** | Chosen. They survive a move if the jars keep their times, which `packaging/check` tests with `-XX:AOTMode=on`. Machine code is left out of them, since processors differ |
| The API | A Maven repository in the archive, or `install-file` | A mirror of `*` would catch the first, and a local repository keeps stale copies of either |
| The API | **Two jars of `system` scope** | Chosen |

A wrong guess: that workers would need fonts for the scan's plots. The command draws them, so only its machine does.

## Left

The launcher reads the client file's first line to choose the JVM's options for TLS ([why](transport.md)). A local cluster's file that
starts otherwise only gets a slower start, but this is detection in a shell script, and one set of options for all would be simpler.

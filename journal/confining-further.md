# Confining jobs further

**Problem.** Under `full`, a job reads any file and uses any socket that is open to the worker's account, writes to a file system that is mounted after its JVM's start, and uses the network (S7). The manual says so, and promises that a command can run any program that is installed on the workers.

Each option ran once around `confine.sh`, with a shell as the job, on Linux 7.3.

| Option | What it stopped | What it broke |
|---|---|---|
| Private mounts, not a slave's | The write to a later mount | The job can't read that mount either, which is how an automounter delivers one. It also held a file system that the operator had unmounted |
| Landlock, with writes only in the runner's folders | The same write, while the mount stayed readable | A process under Landlock can't mount. `unshare -rm` failed, as a container would |
| Landlock, with reads only in `/usr`, `/etc` and those folders | Reading other files | A program that was installed elsewhere did not start |
| A network namespace | A connection to the machine's own port | That is also how a runner reaches its worker. Tasks call other workers and the metadata nodes directly too |

**Choice.** None was taken, since each breaks jobs that work today. Nothing was tried for sockets in the file system. The nodes' secret, data and metadata are hidden already, and the shipped account owns nothing else.
`ConfinementTest.aRunnerReadsNoFileThatItWasNotGiven` shows the known bug.

# Credentials, and keeping jobs from them

## Problem

One secret opened everything, and every analyst had it. So did every runner. Splitting it is of no use while a job can `cat` the
node's file, or `roost import /etc/roost`.

## Keys

| Option | Why not, or why |
|---|---|
| A certificate for each user, from a cluster CA | Every local command would load TLS, and each analyst's certificate needs a signing tool. An expiry or a wrong clock stops the cluster |
| A table of users in the metadata | Workers and members without a quorum must check callers too, and `status` and `recover` exist for just that time |
| **Keys derived by HMAC** | The old handshake with a name added. No state, and an old `client.conf` is still a node's credential |

Only the last was built. Its price is withdrawal: a list in each node's file, and a rolling restart. Keys can't be changed without
stopping the cluster, since a node knows one secret at a time.

Clients don't pin the nodes' certificate. JDK 25 exports a TLS session's keying material, and signing that with the caller's key
authenticates both ends. So client files stay two lines, and an operator can give the web page a real certificate without touching them.

`MUTATE` carries every kind of log command, from `rm` to registering a worker, so a role for each method was not enough. Ending a job is
both: an analyst may cancel, but `SUCCEEDED` would publish half an output. Both checks are made in `RpcServer`, before any handler.

A task's credential was at first one for each run of a worker. It is now [bound to its job](bugs/task-credential-outlived-its-job.md).

## Confinement

| Option | Outcome |
|---|---|
| A separate task user | Needs root |
| Landlock | Lists what is allowed. Hiding one folder means listing all its siblings, and then an import's source that is made after the warm runner started is out of reach. Not built |
| bubblewrap | The right tool, but one more package on every machine. Not built |
| **`unshare` and `mount`** | util-linux was needed already. A 53-line script; 75 ms for a runner's start with `files` and 133 ms with `full`, one run each on a busy machine |

What we found on the way:

- Hiding the file alone is not enough. An editor replaces it by a rename, which drops the mount over it. So its folder is hidden.
- A local node's working folder is the cluster's folder, and would have stayed reachable under the cover. The script leaves it.
- The worker staged a job's files beside the tasks' folders. A task could plant a link there, and have the worker create a file
  anywhere. Tasks now have a tree of their own, in which the worker creates nothing.
- Runners named their jars by process id, which a namespace makes the same for all.
- The trial at a worker's start made `/dev/shm` read-only. That failed under the fault runner, whose clock library has a file open there.

Local clusters keep real process ids and a writable home. Their one user owns the secret anyway, and debugs jobs there.

Still open: a daemon lives as long as its runner, not its task, and a job can [damage the disks' budget](bugs/runners-wrote-in-each-others-folders.md).

## What fuzzing found

At the 400 seeds that the tests run, nothing. At 20,000, two silent losses in BGZF input, both from reading a damaged block as a
plain gzip member:

- Seed 13791: one changed byte lengthened a header so that it ended at the next block's data, whose checksum was right. One variant
  went missing. A header that says BGZF but has an impossible size is now damage.
- Seed 4240: a file cut between blocks, whose last header was also damaged, passed without its end-of-file block.

Both seeds now always run, and 40,000 pass. 20,000 seeds each of VCF text and phenotype tables found nothing. Nor did the tests of frames, handshakes,
shuffle runs, kept forms, configuration and paths, which ran with 400 to 3,000 seeds, or random requests from an analyst.

# Following the manual on separate machines

A model that had not read the Java source set up a cluster from the docs and the example units, and then followed the operator's and analyst's pages.
These are single runs of real processes, and none is a benchmark.

The cluster was nine VMs of 2 cores, with workers in three racks, five of the VMs also metadata nodes, and one worker with two disks. Nodes
ran from the archive, as an account of their own, with the default TLS and confinement. The VMs did not run systemd, so a shell loop ran
the units' command lines, and **the units themselves were not run**. Nor was `ssh`: each machine asked `roost can-stop` in its turn.
The page was fetched with `curl`, not opened in a browser. The cohort was `night` at 1.2 GB in 10,000 files.

## What worked as written

| Step | Result |
|---|---|
| `put`, `import`, `scan`, `stream`, the examples and a job built by Maven | `roost verify` passed all 46,832 rows. Later scans were compared with that one by digest |
| Upgrade node by node, under scans | 14 nodes in 51 s. None of 10 scans failed or differed |
| Empty one of a worker's two disks, and drain another worker, under scans | 18 scans, all the same |
| Back up, drain a worker, empty all five metadata folders, restore | All 104 blocks were found, and the scan was the same |
| Withdraw an analyst; change the keys; `roost meta recover` | As described |

## What got in the way

| Found | Cause | Fix |
|---|---|---|
| After `roost meta replace`, **no task ran** while the new node led. A job waited 172 s, until another node was made to lead | A worker's link to the scheduler tried only its file's addresses. All other calls follow the leader's hint, so files worked and the workers looked ready. `OperatorTest` has no workers | The link starts a thread for each leader that it is told of. `TaskAgentTest` |
| After that command, `status`, `can-stop`, the page and the health check called the node silent | They too asked only their file's address, and a node reads its file once. The docs said that nothing needs a restart | A member's status carries the logged moves, and the census follows them. `OperatorTest` |
| The health check said `ok` on a restored cluster that refused every change | It knew only placement's reasons to refuse a write | The freeze is such a reason too, and `status` prints it. `BackupTest` |
| A new worker stayed at 120 MB beside others with 600, and rebalancing gave up | One worker's disks were 80% of the capacity. Its share was more than the one copy of everything that it can hold, so the others' shares were tiny and the new worker counted as full | A share is capped at one copy, and the rest is divided again. `RebalancingTest` |
| The replaced node's page failed the certificate check | `roost init` names only the first five hosts | Docs: each node may have its own certificate |
| The restore's command failed as printed | It lacked `--conf` | Docs |
| Nothing said to make the account, which keys the units read, which ports to open, or how to upgrade | | Docs |

The first two fixes were then checked on the VMs: with a second replacement leading and no file changed but its own, a scan ran, and
`status` and the health check were clean. So was the cap on shares: the eight small workers went from between 120 and 620 MB to between 389 and 431.

Restarting every worker after a replacement would also have worked. It lost because it turns one dead machine into 600 restarts, and a
forgotten step shows only at some later election.

## Left as it is

- An `import` from a folder that doesn't exist fails, but leaves its empty target folder.
- `422ed2b` started on a local cluster's folders that the new version had served for a few seconds. Probably format 2 was still only in the log, which
  the old code replayed. The changelog says not to go back.
- `roost job list` shows no path for an import.

## Two caveats, closed later

Rereading the warnings left two that could give a wrong result. 5be6671 removed both, each with a test.

- Changed job code with an unchanged `version()` got the old records. The kept form's name now includes a hash of the jar's entry names
  and CRCs. A hash of the jar's bytes would have lost all reuse at each rebuild, since entries carry times.
- A scheduler of another version could take over map outputs that were cut differently. Each attempt's id now carries the plan's
  fingerprint, so they run again.

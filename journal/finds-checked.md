# The testers' scripts, run again

Independent model testers left 123 scripts, each of which shows a bug of an earlier release. A tester who wrote none of Roost ran them against `c4e45eb7`, built without the start-up cache.
**The check is incomplete.** Four ran at a time on an overloaded machine, and time ran out. Most scripts about faults were not run.

| Run | Passed | Failed | No verdict | Not run, or cut off at the end |
|---|---|---|---|---|
| 68 | 64 | 0 | 4 | 55 |

All 15 in `open`, which show the bugs of `88ea96df`, passed. So did all in `answers`, `calibration` and `inputs`.
Six adapted copies were run besides. Four passed, and two failed.

## Scripts that did not simply pass

| Script | What happened |
|---|---|
| `jobs/failed-stage-unnoticed`, `jobs/head-drops-the-rest` | No verdict: `stream` refuses their mappers, as documented |
| `guards/many-phenotypes-fail-late` | No verdict: 1,531 of 2,000 reduces were done at its limit of 900 s. Probably the load |
| `guards/many-output-files-kill-leaders` | No verdict: stopped by hand, since 74 of 1,000 maps in 250 s could not meet its limit. Probably the load |
| `nights/wrong-shuffle` | Passed at the second try. In the first, a `put` of about 110 MB in blocks of 128 KiB did not end in 120 s. The nodes' logs were not kept. Six such puts, with the cluster on three cores of an overloaded machine, later took 29 to 40 s, or about 40 ms a block. None hung |

## Adapted copies

| Script | Why, and what was changed | Result |
|---|---|---|
| `consensus/vote-during-append` | Its relay knew an older handshake. It now takes identities of 96 bytes, and passes echoes on | Passed: the voter answered the append with NOT_LEADER, and the file stayed |
| `operator/trash-starves-shuffle.py` | `stream` refuses its mapper, which now begins with `set -eo pipefail;` | Passed at the first job |
| `operator/replaced-disk-unused.py` | Repair leaves a reserve, so the disk never filled. A file now fills the rest | Passed |
| `operator/health-while-restarting.py` | A damaged `spent-ids` no longer stops a worker. It is now killed just after each registration | Passed: 15 answers of 503 over six deaths |
| `jobs/failed-stage-unnoticed` | The mapper begins with `set -eo pipefail;`, as the refusal advises | **Failed** |
| `jobs/head-drops-the-rest` | The same | **Failed** |

Both failures are bash's own rules, but a user who only follows the refusal's advice gets a wrong answer from a job that succeeds:

- `echo "$(basename "$1") $(zcat "$1" | wc -l)"` counted 99,504 of the 200,000 lines of a file that was cut short. [The manual](../docs/jobs.md#pipelines) warns of this, and its form, with a variable, failed as it should.
- `if zcat "$1" | grep -q CHROM` took the wrong branch, because `grep` ends early and `pipefail` counts the end of `zcat` as a failure.

`operator/crash-loop.py` and `history/crash-loop-stops-repair` also rely on a damaged `spent-ids`, so a pass of theirs would no longer show anything.

## Not run in their original form

27 of these ran afterwards, on `e1b2bf70`, and passed: all in `consensus`, `deletion`, `guards`, `history`, `operator` and `power`, but for the four adapted ones and the two crash loops.

| Folder | Scripts |
|---|---|
| `consensus` | `leader-loses-large-packets`, `vote-during-append` |
| `deletion` | `damage-report-ignored`, `joiner-cannot-write`, `purge-runs-twice`, `repair-circles` |
| `guards` | `one-commit-poisons-log` |
| `history` | `bad-inode-never-repaired`, `close-on-dead-holders`, `crash-loop-stops-repair`, `cut-off-joiner`, `damaged-database`, `hung-disk-counts-as-copy`, `leader-with-hung-disk`, `long-paths-in-bulk`, `one-bit-ends-writes`, `purge-misses-restore`, `purged-bytes-stay`, `slow-start-empties-trash` |
| `jobs` | `background-process-hangs`, `counters-hang`, `interrupt-retried-for-ever`, `large-pairs-kill-workers`, `leader-out-of-memory`, `reader-timed-out`, `spool-fills-disks`, `two-full-homes`, `whole-file-full-disk` |
| `limits` | `counters-hang.sh`, `kept-descriptors.sh`, `large-records.sh`, `many-phenotypes.sh`, `poison-entry.sh`, `reattach-many-tasks.sh` |
| `nights` | `full-home-livelock`, `hung-disk-stops-scan`, `kept-not-free`, `notices-kill-workers`, `purged-text-stays`, `replaced-worker`, `scan-empties-trash` |
| `operator` | `bare-mount-point.py`, `crash-loop.py`, `drain-under-writer.py`, `health-while-restarting.py`, `hung-worker-disk.py`, `kept-on-bare-mount-point.py`, `move-back.py`, `purge-held-by-other-job.py`, `purge-open-block.py`, `replace-all-five.py`, `replaced-disk-unused.py`, `trash-starves-shuffle.py` |
| `power` | `power-cut-hides-replace`, `slow-disk-stops-restart` |

## At `fbf2f2a1`

All 57 scripts of `jobs`, `limits`, `power`, `nights`, `clients`, `answers` and `calibration` ran as they stand, and 55 held. `failed-stage-unnoticed` and `head-drops-the-rest` gave no verdict, as before.

The scan's five checks passed at `6d781dfa`, with the public cohorts, and with the new seeds 9301 to 9304.

## At `4d2771e8` and `69c3f1ee`

At the first, 108 of 113 scripts held and none showed a bug. They were those of all folders but `rights`, `guards` and the seven above. These gave no verdict, as before: `cold-start-trusts-dismissed-notaries`, `one-outdated-node-stops-cluster`, `health-while-restarting`, `replaced-disk-unused` and `vote-during-append`.

At the second, the 42 faults outside CI's main run were split into four batches, and three of them passed, with 32 faults. The fourth ran only at `4d2771e8`, on five cores, and was stopped before its check. There `flip-shuffle` reported no progress, with its job still reducing. Too few cores are the likely cause, but that was not shown.

## After `b78623a4`

| At | What ran | Outcome |
|---|---|---|
| `81a0bbd4` | `answers`, `formats`, `statistics`, `inputs` | 41 held. `new-batch-renames-a-sets-variants` [rejects a right fix](changed-tests.md) |
| `4ce3a7ac` | `relatives`, `study`, `field`, `open` | 52 held. `a-peak-of-hits-is-slow` and `retry-runs-the-scan-twice` show work that is not begun |
| `5e48e41f` | The scan's five checks, with the new seed 70101 | Four passed. `relatives` missed two gates, since it doesn't yet allow the factor on BETA and SE. A copy that allows it met all 25 |
| `5e48e41f` | The public cohorts, with a worker or the leader killed just after submission | The same bytes, and PLINK's rows with `--student-p`. The scans take a second, so no attempt was lost |
| `5e48e41f` | `upgrade-load --strict`, from the release's archive | Held. With `--faults`, an earlier run was stopped before `upgrade finish`, and gave no verdict |

Four new testers (models) tried an imputed study, inputs, storage and the operator's commands. They found two regressions that refused ordinary use, [too large a P for dosages](dosage-steps.md), and about ten smaller bugs. The README lists those that are open.

The tester for calibration never began. In its place, someone who had not written the new P (a model) scanned 24,000 null variants of 3,000 samples, with 1 to 60 carriers or private to a group, against six ugly traits.
No band passed 1.25 times the levels 0.05 and 0.01. At 0.001 the rate was at most 0.96 times the level, where Student's P gave 5.6 to 35.5. A common hit's P grew by up to 740 times, beside four wild values. A normal trait kept its bytes. Gene tests with batches had no tester of their own.

**Leads that were followed.**

| Lead | Outcome |
|---|---|
| `get` of a folder above a closed snapshot exited 0 | [A bug](bugs/get-left-out-closed-snapshot.md). It is now refused |
| PLINK's `.missing.hap` was refused as genotypes | True, for its suffix. It is now skipped |
| Repeated `mkdirs` could starve a revocation | True: each one held back a share or a `chown` of that folder, which gives up with an error after 10,000 rounds. A folder named `/142` did the same to any withdrawal, since that name stood for the command. Neither does from format 7. No starvation was timed on a cluster. `OvertakingTest` shows both |
| One record of `record-load` had an extra `write` in the audit trail | An upload in parts of the bytes that its key already has logged two: one for its headers, and one for its parts' checksum. The load can do that with an empty file. The record was not kept, so this is only the likely cause. From format 7 it logs one: `repeat_in_the_trail` in `S3WritesTest` |

**Testers' leads that nobody has followed.**

- After a start on five old folders, one metadata node took 135 s to catch up, on overloaded cores.
- By reading, an awaited block can be acknowledged with three copies in one rack, if the holder in the other rack dies during a drain's move. One try didn't show it.
- Two of four repeated puts got 503 after 30 s of repair, on overloaded cores. `fsck` once named a file whose start was on a live disk.

## At `bc095ffe`

An independent tester (a model) ran all 233 scripts on nine saturated cores, and read the log of each that didn't hold. **226 held, and none showed a bug.** Three of those first timed out, and held on quieter cores.

| Script | Verdict |
|---|---|
| `formats/new-batch-renames-a-sets-variants` | It rejects the adjustment for batches. A copy with two batches on both sides, and the same limits, holds |
| `guards/many-output-files-kill-leaders` | None, twice. The second time it did 683 of 1,000 maps within its limit, and no node exited. The bug had shown near 550. Its control took 26 s, and 23 on the release |
| `jobs/failed-stage-unnoticed`, `jobs/head-drops-the-rest`, `consensus/vote-during-append`, `operator/health-while-restarting.py`, `operator/replaced-disk-unused.py` | None, as at `b78623a4` |

Four passes prove little: two scripts need nodes of older releases, and two about crash loops no longer reach their trigger.

| The scan's check, on new seeds | Gates met |
|---|---|
| `cases`; `public` | 75 of 75; 3 of 3 |
| `calibration`; `formats` | 83 of 83; 43 of 43 |
| `genes` | 52 of 52. On seed 90417 it is 51, and the check is at fault: for a gene with 13 carriers, the tester's own enumeration gives Roost's log₁₀ P of −1.58. A million null draws give −1.69, and the check's oracle −1.25 |
| `relatives` | 21 of 23, since it doesn't allow the factor on BETA and SE. Divided by it, all 9,430 rows of each trait meet its limits. The tester measured a true linear factor of 1.236, where Roost has 1.208. The disease's causal BETA is 8% above the plain scan's, which nobody has explained |

### The faults outside CI

**The first run failed three checks.** It had the 44 faults with seed 4107, on ten saturated cores of a machine with a load of about 200. It stopped at its 28th fault, after 57 minutes. No check of bytes, order or jobs' output failed.

| Fault | What failed | What I found |
|---|---|---|
| `replies-lost` | Calls stalled for 12 to 19 s, where 10 are allowed | It struck 40 s after the start, right after `pause-leader`, as the machine's load rose. Three rounds of it alone stalled calls for 5.6 to 7.0 s. The cause is not shown |
| `empty-worker` | The cluster was not whole 120 s after it lost three workers' disks | Repair never stopped, and the run went on |
| `power-cut-after-repair` | The same with two disks, which ended the run | One worker was still copying. It had 4,000 blocks of 90 kB to fetch, after an hour of the load, at 50 to 80 a second. In its first 35 s it copied only 17 |

So a refill of many tiny blocks on starved cores misses the runner's limit. No limit was changed, and the system was not either. I did not run the release beside it, so I can't say whether this is new.
To learn more, I ran those two on a new cluster, again on overloaded cores. They were whole after 81 and 76 s, of which a leader took 29 to be elected. That is no pass of the first run.
The 16 faults that were left passed in a second run with the same seed, on 15 cores.

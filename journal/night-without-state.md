# A night that keeps no state

**Problem.** A tester broke the night in four ways, with two causes. The script trusted a local file, `imported-DATE`, which the cluster could contradict. And only jobs have metrics, so a refused command or a failed last step raised nothing.

## What is missing

The file existed because a second import changes the input, and a retry then can't join the running scan. The script now looks for that scan in `job list`, and waits for it by its id. That also works after a purge, where joining was refused. With no such scan and no result, it always imports again. That costs a listing of the source for each retry.

`job list` lost as the way to join *any* retry, since two can race. Here systemd runs one script at a time, and the log still refuses a second scan into the same folder.

## How a step that is no job is seen

| Option | Verdict |
|---|---|
| A text file for the node exporter, or `OnFailure=` | A second path for alerts, which the operator must set up. It says nothing when the machine is down |
| A tiny `stream` job that succeeds or fails | It needs an input, an output, a slot and room in the quota, and a lack of those is what it must report |
| One job that stays open for the whole night | The scheduler would need jobs without tasks, and a rule for one whose script has died |
| **`job record`, which enters an ended job in one log entry** | Chosen. It needs only the metadata service. It is a new command, and needs format 8 |
| **A rule on the order of the labels' successes** | Chosen too. It needs no word from the script, so it covers a dead machine, and works in format 7 |

Neither sees a night that never reaches the cluster. The label `import` then pages 25 hours after its last success, which is about an hour into the night. A first night has only `absent`, after 25 hours: a shorter time would page between the set-up and the first evening.

## One deadline

It is worked out from the last time that the clock showed `STARTS`, so every step and every retry gets the same one, and nothing is stored. A night that is run by hand after its deadline is therefore late, and says so.

## Restarts

`systemd.unit(5)` of version 252 says that `StartLimitBurst` counts all kinds of start, manual ones included. Three failures thus refused the operator's start for twelve hours, or the next timer's. Without a limit, `Restart=on-failure` would repeat a failing or cancelled scan all day. So the three tries are a loop in `ExecStart`, and the limit is off. The unit was checked with `systemd-analyze verify`, and its command was run in a test. No systemd ran it.

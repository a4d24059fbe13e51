# Later nights: keep the runs, and let maps adopt them

Replaces second-night.md, whose kept form is in `0058348`.

## The problem

The release kept decoded genotypes beside each block. A later night still shuffled all of them, took 0.24 to 0.44 of the first, and gained
nothing unless the workers had had an idle hour to decode everything a second time. The floor is one read of the coded genotypes, where they are reduced.

## Who tells new files from kept ones

| Option | Why not, or why |
|---|---|
| The planner, from a catalogue of kept outputs, which it treats as finished maps | The first plan. It fails on `--exclude` and on a `mv` to a hidden name: only the job's code knows which files count, and the scheduler runs none. The plan would also depend on what is alive |
| Homes, from the set of wanted block ranges | Index files between the VCFs make that 15 million ranges, for each of 600 homes |
| **Each map** | The plan stays a pure function. A map asks the sources of its group once, and emits *claims*: ranges of cell numbers in earlier outputs. They travel to the homes in the output's end mark, never through the leader |

A record carries its origin, an index into a table at the head of its section, so withdrawals, subsets and losing attempts are one filter in the merge.
A cell's counters and notices are kept with its source and repeated by the map that adopts it, so totals and errors match a fresh run.

## Parts that don't depend on what is kept

Homes could reduce their own ranges, with a part joining their outputs. That needs a join in the commit, and a reducer that
may be cut at any key. Instead a reduce is still a part, and reads its key range from the kept partitions that it overlaps, through a sparse index
in each section. The overhang comes from a neighbouring home. [parts-after-maps.md](parts-after-maps.md) says where the parts come from.

## Sample lists

A map that never sees the table must tell the reducers who its columns are. Sending ids with the records is 5 MB from each of 15,000 maps, to every
partition. Maps post an 8-byte digest instead, and one gatherer reads each distinct header once, from a file that tonight's input really has. So no sample
id is kept, and a withdrawn batch leaves no trace in the counts. The same step names every bad file in one run.

## Withdrawal

An expiry ("drop what no job used for a day") would be simplest, but a weekend would cost a first night. Homes can't ask the metadata service
themselves: each has records from all 1.6 million blocks. So sources ask about their own groups, and homes ask the sources.

## A death before a later night

With only logs and runs, a dead worker's own slices and its list of cells are gone, so its share is decoded again. That share lies in about 25 maps of 27 GB,
which take 135 s however many workers there are: most of a later night. Three ways out were weighed:

| Option | |
|---|---|
| Cut those maps finer | The plan would depend on who is alive. Its 80 partner disks would still need 42 s |
| Rebuild the log from the homes | Every home would read all its runs for one part in 600 |
| **A mirror** of those slices and cells at a mate | One part in N more on disk, copied in the background after the job |

A mirror alone only postpones the cost: the dead worker's outputs then have one copy, and the next death, of anyone, decodes them. So maps also decode mirrored
cells again, a sixteenth of their input each night, which is 8 s at the real size. The first version barred the mirror's holder when it lacked a slice. After two deaths
that decoded a third, live worker's files too, so a rerun now gives up only mirrors.

## The design as built

| Since the last scan of these folders | What the scan does before its reduces |
|---|---|
| Nothing has changed | It checks the table. It runs no map, and its report says 0 maps. With `--region` it uses only the workers that have the region, and one beside the table |
| Files have come or gone | It plans and decodes the new ones, and drops the others from its lists |
| It is the first with this `--input` or `--exclude`, or half the input has changed | It plans every file, but still decodes only those that no scan has decoded |
| Another such scan is still mapping | It waits for those maps, and says so |

**Cells.** A kept pipeline reads its input in *cells*: ranges of 4 MiB, or whole files if the format can't split. Every plan has the same cells.
Each record carries the number of its cell. The source also keeps each cell's *notes*: what it counted and posted, a digest of its records, and a few of its keys.
A map *adopts* the cells that some source has, and decodes only the others. A home merges only the records of cells that some map has made or adopted.
A large scan begins its shuffle with as many partitions for each worker. The parts are cut after the maps, from their cells' keys, so they are the same whatever is kept.

**Two copies.** When a job ends, homes and sources write what is still in memory to `kept/ID/`. So each record is on two disks: in a run at its home, and in a log at its source.
Where those are one worker, it copies them to a rack mate, as a *mirror*. Only the output of an attempt that the scheduler accepted is kept.

**The catalogue.** Jobs that map the same paths in the same way form a *series*, and the metadata service records which paths come and go below their input.

1. Each map leaves an *inventory* with its output: its files, in *bundles* of neighbours, with the sum of each bundle's notes.
2. When its maps and its gatherer are done, the job logs a *generation*. That lists the maps, and has a *summary*: their counters, keys and digest, and the gatherer's file.
3. If nothing has changed, the next job takes the summary. Each home remembers which records had that digest, so the reduces start at once.
4. Otherwise about one map runs for each placement group, however many `--maps` asks for. It takes the group's inventories without the paths that have gone, and reads the group's new files. It looks inside a bundle only if part of that has gone.
5. If a home has lost records, the maps run as in step 4. If an inventory is lost with its mirror, the job plans its whole input and goes on. The leader's log says so.

Files that are read with side files, such as PLINK's, are adopted cell by cell after any change to the input. So are the neighbours of files that are withdrawn one by one.

| Event | What happens |
|---|---|
| A worker dies, or is drained | Other homes refill its partitions from the logs and the mirror. To restore the second copy, each later map decodes that worker's files again, up to a sixteenth of its input a night |
| Several die, or another before that is done | The next job decodes the files that those workers had mapped, and no others |
| Workers join | A few partitions move to them with each job, unless a mirror still stands in for a lost worker. Rebalancing moves no map output, and costs no decoding |
| A run, log or `state` file is damaged or missing | As if that worker had lost it. The maps whose records are then missing run again, and decode their files |
| A file's bytes are purged | Sources and then homes rewrite the segments and runs that have its records, at repair's share of the disk |
| Each night adds a small run, and an output for each map | Once the shuffle has been unused for some minutes, homes merge their small runs, and sources their small segments. A map that would adopt from over 40 outputs decodes the smallest again, within the same sixteenth |
| No job has used a shuffle or an output for 14 days | It is removed. A worker keeps 64 shuffles at most, and the smallest go first |
| A disk's room is needed | Shuffles on that disk that no job is using are removed, the least recently used first. They count as free space |
| The disks fill up all the same | Shuffles in use give up what earlier jobs left: mirrors, then logs, then runs. Their jobs make again what they need |
| The lists of cells, outputs and runs outgrow 32 MiB and an eighth of the shuffle's memory | Unused shuffles go. One shuffle's cells may take half of that, at about 35 bytes each, and one map's 16 MiB. Further output is not kept |
| A worker is killed before it has saved | What it did for that job is done again. A worker that is stopped waits up to 30 s for the save |

### How soon withdrawn genotypes are gone

A worker sweeps a kept shuffle every few seconds if it is small, and every three hours at the real size. It waits up to an hour more for a job that is
using it. A source asks the metadata service which cells still have a file, and a home asks its sources. A home drops all that came from a source
that has not answered for an hour. So records leave the last disk within **13 hours** of their file being purged or leaving the trash, plus the time to
rewrite them. A worker that was down sweeps when it starts. What can't be rewritten, for lack of space, is removed whole.
A file's keys and notices go with its records, and a summary goes with the first change to its input. A removed path's name stays in the metadata until the next scan of that input, or for 14 days. The boundary between two partitions stays: it is what two neighbouring keys of the first night's sample begin with, and one byte more.

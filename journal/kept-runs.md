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

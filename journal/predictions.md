# Predictions on a night of 1,000 phenotypes

**Problem.** `--loco` made each file a reference. At 500,000 samples one has 100 MB of text, so each of 600 workers would copy 100 GB, parse it for 20 minutes, and keep 46 GB of it in a mapped file.
A worker tests about four contigs. `--model` must also predict the new samples from all contigs before any row is tested.

## Options

| | Each worker fetches | Cost to the cluster | |
|---|---|---|---|
| References, as before | 100 GB | 60 TB | Removed |
| Find a contig's line in the text | 18 GB | Not possible with gzip, or without reading all lines for their NAs | Not built |
| Binary lines in the model | 8 GB | 46 GB more to store. It helps neither `--loco` nor new samples | Not built |
| **A stage that converts each file once** | 8 GB, and 62 MB of marks for missing values | 100 GB read once; 46 GB of temporary files | Chosen |
| The same with 16 bits a value | 4 GB | An error of 0.0001 in each prediction | Not built: 20 s of the disk in two hours |

With `--model`, a stage before that one reduces the kept genotypes, and writes the new samples' calls at the model's variants. Its reducers read nothing if no sample is new.
The converting tasks read those calls, five phenotypes at a time, and add their predictions to each line. So both options reach the scan in one form, and it reads the samples' names once for all files that have the same.

## A later night, by arithmetic

On 600 workers of 8 cores, with 800 diseases, 200 linear phenotypes and 10,000 new samples:

| Step | For a worker | Time |
|---|---|---|
| The table, read once more | | Up to 60 s, beside the new files' maps |
| New samples' calls | One more read of its 34 GB of kept genotypes | 170 s |
| Converting and predicting | One of 200 tasks, with 500 MB of text and 1.25 GB of calls | 15 s |
| Fetching four contigs' lines | 8 GB | 40 s |
| Null models for four contigs | 0.29 s for each disease and 0.12 s for each linear phenotype, with its line | 130 s |

That is seven minutes, or 6% of the night. The null models were timed on a local cluster, as the difference between scans of one and of eight contigs with 500,000 samples and 16 phenotypes.

The largest part is the second read. Reading only the model's 500,000 positions would need a key range for each, and they would touch a third of the kept runs' index blocks anyway.

Each contig's models get an eighth of the heap that a scan without predictions has for them, since each slot may be on another contig. The rest, up to 4 GB a contig, lies in mapped files.
That is cheap while the page cache holds them. Letting a machine finish one contig before it starts the next would keep them on the heap, and was not built.

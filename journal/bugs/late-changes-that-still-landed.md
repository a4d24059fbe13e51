# Six kinds of late change still undid later ones

**Found by** an independent tester (a model), with `interrupted-close-lands-late` and `late-delete-undoes-repeated-put`, for the first three. The others came from reading [the design](../late-requests.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An interrupted close replaced a newer file, in 18 of 28 cases | A small file's commit runs on another thread, which sent it again | It is fenced once its waiter has left | `WriteTest.anInterruptedCloseIsNotSentAgain` |
| An S3 delete removed a key after a repeated PUT had succeeded | A repeat logged no change | It always stores its headers | `repeats` in `S3WritesTest` |
| A PUT made a key after a delete had succeeded | A delete that finds nothing is a refusal to the log | That refusal is noted too | `OvertakingTest.aRemovalThatFoundNothingHoldsBackALateSave` |
| A save of over 128 names brought a removed file back | It was not checked, since hashes would always have clashed | `Touches` keeps 32 bits of each hash | `OvertakingTest.aLateSaveOfManyFilesBringsNoneBack` |
| A restore undid a later removal | It was thought to go by an id, but takes the latest removal from its path | Both of its paths are checked | `OvertakingTest.aLateRestoreDoesNotUndoALaterRemoval` |
| An S3 delete whose close never came removed a newer object | The endpoint knew only of closes | A later try with the same `amz-sdk-invocation-id` fences the earlier ones | `superseded` in `S3WritesTest` |

**Cost.** A large save reads one more row for each name. A small one no longer walks its path twice. A repeated PUT logs one more entry, and is audited as a write. None of this was timed.

**Limit.** A repeat of somebody else's file is not noted, so its owner's late delete can still land.

# A write was refused while other workers had room

**Found by** an independent model tester (`history`), once under load and then by reading.

**How it showed.** A client's own worker had a frozen disk, and refused after 23 s. The write failed, beside five roomy workers.

**Cause.** The 20 s of patience with refusals counted from the start, so a slow first refusal was also the last. And four refusals ended a write, though the heads came from a list that could be 10 s old.

**Fix.** The patience counts from the first refusal. After four, the client asks for the list again, and doesn't count the heads that are no longer on it.

**Tests.** Two cases of `WriteTest`.

**Cost.** A write that is refused asks the leader once more.

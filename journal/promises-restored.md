# Promises that the shorter manual dropped

An independent reader (a model) compared the manual of `3ae707c4` with that of `88ea96df`. About sixty promises had gone with no word in the changelog, and twenty pairs of statements contradicted each other.

## What came back

Each promise is again on the page of its subject, in fewer words. Most already had a test, in `TreeTest`, `ImportTest`, `BackupTest`, `AttemptTest`, `SupervisorTest`, `StreamJobTest`, `TlsTest`, `SecurityTest` or `StalledLogTest`. The numbers were read off the code, but for the times of a lost disk.

These were doubted, so they were tried on real processes at `56b1e9c1`, and held: empty files and folders through `put`; the order and the escapes of `ls`; times through `mv` and `restore`; a closed pipe; an empty and a missing source; a backup's mode, and its refusal to overwrite; a streamed job's bytes.

Two did not come back as they were:

- **"A metrics token names no file or job."** `job_space_bytes` has jobs' ids and owners, which `3ae707c4` released, and which every analyst sees in `job list`. The page now says that it shows only those.
- **"An empty input still runs the reduces."** It does. But a streamed task without input starts no command, so `--reducer 'wc -l'` prints nothing and not 0. The older manual said so too, and both sentences are back.

## The contradictions

| Subject | Settled by |
|---|---|
| Write-once, and replacing | Replacing at the writer's request stays, as was asked. The README now says so |
| One of two writers wins, but S3 accepts a repeat | It must stay: S3 clients repeat a put whose answer was lost, and nothing tells that from a second writer with the same bytes. Both get what they wrote |
| Silent loss after a start on old folders | The product: [lost metadata](lost-metadata.md) |
| Three metadata nodes, and notaries | The product: [the notaries are retired](no-start-of-four.md) |
| Writes with a rack dead | The same, for notaries. No log of five can go on without three of them, so a rack may have two at most |
| The audit trail's gaps | The product, where a change was missing. A bound on its size must stay, since it is in every node's metadata |
| Names and contents without the right | The product: the messages of `rm` and `mv`, a jar's kept output, and the shipped services |
| When the deadlines of a purge start | After a recovery, nothing may be freed, because the metadata may have lost the files that own those bytes. A late purge is the lesser harm, and the page on removal now says so |
| Purged names in snapshots, and after a restore | The product, for empty files. For a restore, see the README's known issues |
| Exit 5 after a partial purge or `put` | The product already exits 1 there. Two pages were wrong |
| 25,000 or 500,000 files of a task | 25,000. The larger limit is that of a commit |
| S3 uploads wait, or get `SlowDown` | Both, in that order. An ETag with a dash is no MD5, as at Amazon |
| A job outlives a restart | It does. It can't outlive the last worker that has its code without mixing two versions' results, so the guarantees name that case |
| Pings are not encrypted | They must be answered while a connection's queue is full, so they can't use TLS's stream. They carry no user's data |
| Pauses, and `--delete-delay` | Such a write is refused and saves nothing. Keeping its bytes for ever would keep every abandoned write |
| Small jobs and busy workers | See the README's known issues |
| All formats give the rows of VCF | The product, for extra `.fam` lines. A file that doesn't know its REF, or has no checksum, can't be given one |
| `FileId`, and `open` of "any file" | The API's comments were wrong |
| The order of values, and `Check` | The page on jobs was incomplete |
| `readReferencesOnce`, and `shared` | The page on scheduling and the API's comment were incomplete |

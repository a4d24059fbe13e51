# What a purge or a revocation still misses

A model that checked the release listed these. Each was studied in the code, and no fix was written.

| What stays | Why |
|---|---|
| What an abandoned write or a losing attempt wrote | No file names those bytes, and a task that was stopped reports none. Sealing the block would make other tasks run again |
| The start of two keys in a partition's boundary | Whatever lies between two keys begins with what they share. Erasing it means dropping all kept output at each purge |
| Blocks in `set-aside/`, and models | No metadata names the first, and none ties the second to its samples |
| A file that is moved out of a shared folder, for those who have it open or in a snapshot | Tickets and snapshots rest on folders. Hiding it would also let a move change a freeze |

A second look, also on paper, left these as they are:

- **A move and snapshots.** The manual promises that only a purge changes a snapshot, and even `rm` hides nothing there. Closing the whole snapshot instead would let any guest end a paper's freeze by moving one of her files.
- **A move and open files.** A ticket would have to name its file, and a worker ask about each one after any move. A removed file stays open too.
- **`set-aside/`** may have the only copy of a saved file, so only an operator deletes it.

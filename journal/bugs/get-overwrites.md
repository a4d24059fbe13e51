# `get` could replace a new file

**Found by** an independent model tester (`clients`: `get-overwrites`).

**How it showed.** Two `get`s to one name both succeeded. `export` had the same code.

**Cause.** `Files.move` looks for the target, and then renames.

**Fix.** The draft is hard-linked to its name, which the kernel refuses if that is taken. Without hard links, the name is first reserved by an exclusive create.

**Test.** `LocalDraftTest`.

**Cost.** Without hard links, the file is empty for a moment.

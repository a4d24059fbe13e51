# A joined file could not be read straight through

**Found by** the first `roost fit` of 50,000 samples.

**How it showed.** One map failed on every worker with "no good frame of block ... at byte ...", and the job waited for ever. `fsck` found all copies healthy, and they were.

**Cause.** A reader outside a planned scan asks for twice its last page each time that reading goes straight on. A page that ends an extent ends in a short frame.
Where the file's next extent lay directly behind it in the same block, as two pieces of one part may, twice that page ended in the middle of a frame. No worker can verify half a frame.

**Fix.** The doubled length counts whole frames.

**Test.** `JoinedFileTest`.

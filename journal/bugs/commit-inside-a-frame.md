# A commit could start or end inside a frame

**Found by** the project's own review.

**How it showed.** It was only read. A client that speaks the protocol itself could name any range that its receipt covered. Such a file can't be read, its block counts as damaged, and its group never swaps a holder out.

**Cause.** A receipt vouched for a range, and only the head knew where the frames in it lie.

**Fix.** A receipt also lists where its short frames end, which places all of them. The leader takes only runs of whole frames that are full but for the last (`VouchedFrames`).
A receipt starts after the last one that listed a short frame, so each is listed once, and a long file still needs one receipt for a block. Tasks' results now carry each receipt once, as other commits did.

**Tests.** `ReceiptCheckTest`. The store's `Session` checks each last receipt against the frames that it sent.

**Cost.** About 4 bytes for each file, in an ack and in its commit. Nothing more is logged.

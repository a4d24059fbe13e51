# The mount served a file to `sendfile` after a revocation

**Found by** an independent tester (a model), with `mount-sendfile-outlasts-revocation`.

**How it showed.** 15 s after the revocation, `sendfile` on an open file gave all 20 MB that the kernel had cached.

**Cause.** The mount checked rights when the kernel asked for attributes, which it does before a `read` from its cache. `sendfile`, `splice` and mapped memory ask nothing. Bytes that the mount had read ahead were not checked either.

**Fix.** `CachedPages` checks each open file that nobody has confirmed for a second, and has the kernel drop its pages if the check fails or hangs. Every read is confirmed too.

**Rejected.** Direct I/O would end the cache and shared mappings for all programs.

**Tests.** `MountTest.andOneThatIsOnlySentOn` and `CachedPagesTest`.

**Cost.** An idle open file costs a frame's read every second or two. At most 32 are checked in half a second, and other idle files lose their pages. A program that has mapped a revoked file gets SIGBUS.

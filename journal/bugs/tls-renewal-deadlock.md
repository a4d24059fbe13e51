# A renewal of TLS keys could stall a connection

**Found by** a model that checked the assumptions about libraries. It takes bulk in both directions when keys are renewed, which is every 128 GiB.

**Cause.** The JDK reads no more until it has answered. So each reader waited for its writer, which waited for the other end's reader.

**Fix.** The reader makes the answer, and the next write sends it. With over 512 bytes of answers owed, the reader sends them itself, which bounds their memory.

**Test.** `TlsTest.keysAreRenewedWhileBothWaysAreFull`.

# Copies that nobody could reach counted as healthy

Found by an independent model tester (`operator1`).

**How it showed.** Workers came back from a restart behind a firewall, and still reported. Reads failed while `fsck` said healthy, `status` exited 0 and `/health` was 200.

**Cause.** The leader knew that they were cut off, and only placement asked.

**Fix.** A cut-off worker's copies don't count for `fsck` and `/health`, and `status` gives it a state of its own and exits 1. It is still not repaired: its bytes are safe, and back with its links.

**Test.** `CutsTest.copiesThatAreCutOffDoNotCountAndAreNotRepaired`.

**Cost.** During a partial cut `fsck` and `status` exit 1.

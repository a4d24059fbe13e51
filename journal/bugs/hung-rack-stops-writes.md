# Two hung disks stopped every write

**Found by** an independent model tester (`core3`: `hung-rack-stops-writes`).

**How it showed.** In two racks, of three workers and two, the disks of the two hung. Every `put` exited 5, and a reduce ran again without end.

**Cause.** The fix for [closes on dead holders](close-on-dead-holders.md) demanded a second rack at the commit while one was live, hung or not. Placement left hung workers out, so it offered only blocks that the commit refused.

**Fix.** The commit counts only racks with a working machine. **Test.** `OpenWritesTest.aRackWhoseDisksAllHangIsNotAskedForACopy`. **Cost.** None.

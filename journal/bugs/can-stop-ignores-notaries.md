# `can-stop` allowed a stop after which one failure ended all changes

**Found by** two independent testers (models): `upkeep/can-stop-ignores-notaries` and `core/can-stop-forgets-notaries`.

**How it showed.** It let the only notary stop. With two metadata nodes down, every change then failed.

**Cause.** Three metadata nodes needed the notaries to commit, and `can-stop` didn't know.

**Fix.** The leader [retires the notaries](../no-start-of-four.md), so no change depends on a particular worker. While a node of `3ae707c4` leads, the bug remains.

**Test.** `ColdStartTest.afterThatThreeNeedNoWorker`.

**Cost.** That of the start of four.

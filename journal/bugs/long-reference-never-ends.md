# A job whose reference had a long name was retried for ever

Found by an independent model tester (`guards`).

**How it showed.** A `--ref` with a name of 256 to 1,024 bytes was accepted, and neither ran nor failed.

**Cause.** Tasks open a reference as a local file, whose name may have 255 bytes. The failure was blamed on the cluster.

**Fix.** It is blamed on the input, which fails the job at once, and the message gives the limit before the name.

**Test.** `TaskAgentTest.aReferenceWhoseNameNoDiskTakesFailsTheJob`.

**Cost.** None.

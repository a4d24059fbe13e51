# The manual's check with `md5sum` could pass a damaged copy

An independent tester, a model, found two ways.

**It broke its own listing.** The command kept its listing open while it worked, and a node drops a listing that stands still for 30 s. The listing could not resume, since the command had stored MD5s in the entries that it had passed.
It exited 5 after 25,991 of 40,001 files, and the manual's pipeline exited 0. Now it spools the listing first, as `get` does, and the manual checks its exit code.

**It garbled names.** Control characters were escaped for a terminal, also into a pipe. So sound copies failed, and `md5sum -c` passed over a line that also had a backslash. Now only a terminal gets those escapes.

`Md5sumTest` failed before. The cost is that the first line comes only after the listing has ended.

# With Debian's AWS CLI, the settings of `s3 env` led to Amazon

**Found by** an independent tester (a model), whose run had no route to the outside.

**How it showed.** Version 2.9.19 tried to reach `roost.s3.roost.amazonaws.com`.

**Cause.** It ignores `AWS_ENDPOINT_URL`, and makes a host's name from the region. In newer clients, an `AWS_ENDPOINT_URL_S3` that the shell had already would overrule ours.

**Fix.** `AWS_DATA_PATH` names a list of endpoints in the installation, whose only host is a sentence with the remedy. A client that has no endpoint of its own fails as it is made, for every service. The overruling variables are cleared.

**Rejected.** A region that is no valid label is refused with `--endpoint-url` too. A shell function doesn't reach scripts. A list with Roost's address would have to be written to a cache, and once that was cleaned, requests would go to Amazon again.

**Test.** `OtherToolsTest.amazonsClientsChooseThisEndpointOrNone`, which presigns a URL and so sends nothing.

**Cost and limits.** The settings hold on machines that have Roost at the same path. Old libraries of other languages don't read that list, and need their endpoint given in code.

# `roost quota` left out an owner who had only unfinished uploads

**Found by** an independent tester (a model).

**How it showed.** `quota --owner` showed her 8 MiB, and the list of all owners lacked her.

**Cause.** The list was gathered from files, the trash, jobs and quotas.

**Fix.** It takes the owners of uploaded parts too.

**Test.** `UploadsTest.anOwnerWithNothingButPartsIsAmongTheOwners`.

**Cost.** None.

# `stream` succeeded on a cut file if the mapper hid the failure

**Found by** two testers' own scripts (models'), and admitted in the manual.

**How it showed.** `echo "$(zcat "$1" | wc -l)"` counted half of a cut file's lines, even with `pipefail`.

**Cause.** Roost saw only the exit status.

**Fix.** If a whole-file mapper succeeds but has written to stderr, Roost unpacks its file, if that is gzip, and fails the job if it is damaged.

| Other option | Why not |
|---|---|
| Check every file | Doubles the unpacking, and no job could list the damaged files |
| Bash's `ERR` trap | Doesn't reach a shipped script, or another language |

**Limit.** A mapper that discards stderr too, another format than gzip, and any other failure that a script hides. `each` doesn't check, since it reads large files only in part.

**Test.** `StreamJobTest.aCutGzipFileFailsAMapperThatHidesTheFailure`.

**Cost.** A talkative mapper's gzip files are read and unpacked once more.

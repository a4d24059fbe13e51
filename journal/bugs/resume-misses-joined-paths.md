# `each --resume` kept the runs of a program's old version

**Found by** an independent tester (a model), with `resume-misses-changed-program`.

**How it showed.** One output had files of two versions, if the program was called as `"$TOOLS/caller"`, or from `bash ./run.sh` without `#!`.

**Cause.** Only whole words were looked up, and only in scripts that had `#!` or were a whole word of the command.

**Fix.** `InstalledPrograms` looks for every name of the job's texts in every folder that they name, and in the folders that it finds so. The texts include `--cmdenv`'s values, and each shipped file that one of them names. Code such as a `.jar` needs no x bit.

**Test.** `InstalledProgramsTest`.

**Cost and limits.** One `stat` for each pair of a name and a folder, once for each job and runner. A name that is computed, as `plink$VERSION`, is still missed. So is a folder that only the worker's environment names, other than in `PATH`.

**The fix broke two things,** which a later tester showed. A folder on `PATH` with an `@` or a space in its name was no longer searched, since `PATH` was cut into words like a script. And a shipped list of 20,000 samples, beside a folder for each, made 20,000² look-ups.
A folder is now listed where that is cheaper. By reading, data files with an x bit would also have been read whole as programs, so a file with a suffix must now start like one. `InstalledProgramsTest` has the first and the last.

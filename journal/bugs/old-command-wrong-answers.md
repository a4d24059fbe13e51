# The released command still got wrong answers from an upgraded cluster

Found by an independent tester (a model): `old-command-keeps-wrong-answers`.

**How it showed.** Submitted with the command of `3ae707c4`, a job's second kept stage printed the first one's counts, and `--loco /model/pred.list` scanned a phenotype that had changed its kind. Both exited 0.

**Cause.** Both earlier fixes lay in the command: it names the stage in the kept form, and pins the model's `table.bin`. The runner took any spec on trust.

**Fix.** `SpecCheck` refuses a form that would serve two stages. It also refuses a spec that would skip a finisher or gatherer, or split an input that can't be split.
The scan refuses a model's list unless its arguments say that the table was pinned. Other jobs from the old command run as before.

**Not covered.** A runner sees only its own stage of the spec, so it can't tell that a spec lacks a last stage. No job's stages have changed since the release.

**Tests.** `PredictionListTest`, and in `AttemptTest`: `anOldCommandsJobIsRefusedOnlyIfTwoOfItsStagesWouldShareKeptOutput` and `aJobIsRefusedIfItsSpecWouldSkipAStep`. All were seen failing.

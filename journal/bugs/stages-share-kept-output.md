# A stage reduced another stage's map output

Found by an independent tester (a model): `two-kept-stages-share-output`. Two stages with different mappers both said `keep("1")`.

**Cause.** The kept form named the job and the version, but not the stage.

**Fix.** It has the stage's number and name, unless the job says `stagesMapAlike`, as the scan and the fit do. The mapper's class would not do: one lambda may capture different constants.

**Cost.** A user's stages that shared on purpose each map the input until the job says so.

**Tests.** `PipelineRulesTest`, and the job `Columns` in `RandomNightsTest`.

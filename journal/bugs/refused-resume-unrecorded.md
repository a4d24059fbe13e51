# An analyst's `meta resume` left no entry in the audit trail

**Found by** a model, as a lead.

**How it showed.** The command was refused, and `roost audit` did not show it.

**Cause.** Its first call that needs an admin went to a worker, and workers keep no trail.

**Fix.** It first asks a metadata node whether it may resume. Sending an empty `Relocate` instead was rejected, since an admin's would change the state.

**Test.** `AccessTest.aRefusedResumeIsInTheTrail`.

**Cost and limits.** One call. An older `roost` command leaves no entry. Nor does a resume that stops for a silent worker, since the trail has only refusals for lack of a right.

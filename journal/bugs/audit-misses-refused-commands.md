# Refused admin commands and cancellations were not audited

Found by an independent tester (a model).

**How it showed.** An analyst's `chown`, `quota`, `group`, `withdraw` and `job cancel` exited 5 and left no entry.

**Cause.** Only commands that reached the log were recorded, and the check of roles comes earlier. `cancel` stopped at the refusal of the job's status.

**Fix.** The RPC server tells a listener of each denial, and the metadata node records those of commands. The client sends the cancellation also if it may not see the job. An older client still stops at the status. At first that let a cancellation of another's ended job exit 0, so format 6 refuses that too.

**Test.** `AuditTest.refusalsThatNeverReachTheLogAreAudited`.

**Later.** An analyst's `meta recover`, `replace`, `backup` and `upgrade finish` are no commands of the log, and were refused before the listener could hear. They are recorded too now.

**Left.** A worker refuses an analyst's `meta resume` before any metadata node hears of it. An admin's command that fails for another reason than a right is no refusal, and changes nothing. A withdrawn credential is refused before it can name any action, so that is not recorded.

package roost.meta.cluster;

import roost.meta.tables.Table;
import roost.wire.access.RevocationLists;

/**
 * What it means to an admin that a table has gone back to an earlier moment, as after a restore.
 * {@code roost meta resume} prints the steps. See journal/what-a-restore-turns-back.md.
 */
public enum Setback {
  PURGES(
      """
      Now: repeat every purge, also those of analysts, and of files that came after that moment. \
      Name a moved file by its earlier path too."""),

  NAMES(
      """
      Now: repeat each `mv` and `chown` that took a right away. \
      After the resume: repeat `rm`, and take snapshots again."""),

  SHARES(
      """
      Now: check `roost share` and `roost group`. The workers bring back the last %d revocations, \
      and no share or membership that was given."""
          .formatted(RevocationLists.MOST_ENDED)),

  CREDENTIALS(
      """
      Now: check `roost withdraw`. The workers bring back withdrawals and rotations, \
      and no readmission."""),

  WORKERS(
      """
      After the resume: check `roost status`, and repeat each `drain`, `drain --undo` \
      and `maintain`."""),

  QUOTAS("After the resume: repeat each `quota`."),

  JOBS(
      """
      After the resume: run later jobs again. Until then a label, such as the night's, \
      shows an earlier job's result."""),

  FORMAT(
      """
      After the resume: if `roost upgrade status` shows an unfinished upgrade, a purge that found \
      nothing has left no mark. Finish and repeat it, or delete its files at their source."""),

  AUDIT("The audit trail lacks all later entries."),

  /** Its rows follow from the other tables, or the resume makes them anew. */
  NONE("");

  private final String step;

  Setback(String step) {
    this.step = step;
  }

  public String step() {
    return step;
  }

  /** It has no default, so that a new table can't be built without a rule. */
  public static Setback of(Table table) {
    return switch (table) {
      case PURGE_MARKS,
          UNMARKED_FOLDERS,
          HELD,
          ERASURES,
          ERASED_FROM,
          PURGED_COPIES,
          CHANGES,
          SPENT_CHANGES ->
          PURGES;
      case LINKS,
          HISTORY,
          FOLDERS,
          PACKED_NAMES,
          MOVED_FILES,
          SNAPSHOTS,
          FROZEN,
          FROZEN_COPIES,
          TRAILS ->
          NAMES;
      case SHARES, GUEST_SHARES, MEMBERS, ENDED_RIGHTS -> SHARES;
      case REVOCATIONS, ROTATIONS -> CREDENTIALS;
      case WORKERS -> WORKERS;
      case FOLDER_QUOTAS, OWNER_QUOTAS -> QUOTAS;
      case JOBS, JOB_INDEX, JOB_HISTORY, RESULTS, PROGRESS, TIMELINES, PROVENANCE -> JOBS;
      case CLUSTER -> FORMAT;
      case AUDIT, TENURES -> AUDIT;
      // They hold back repeated and late commands, whose dates are of the lost history.
      case REPLIES, REPLY_AGES, TOUCHED, VACATED -> NONE;
      // Counts, and queues of work, that agree with the tables of the same moment.
      case COUNTED,
          FOLDER_IDS,
          DEPARTURES,
          ORPHANS,
          TRASH_CLOCK,
          TRASH_GIVING,
          THAWS,
          SIFTS,
          QUOTA_RECOUNTS,
          ATTIC_BILLS,
          MOVED_AND_FREED,
          LEFTOVERS ->
          NONE;
      // The leader discards open uploads, and the resume retires kept output.
      case UPLOADS, PARTS, UPLOADED, SERIES, GENERATIONS -> NONE;
      // The resume finds the blocks, and skips every id that a worker has seen.
      case GROUPS, GROUP_IDS, ERAS, REIGNS, BLOCKS, RANGES, FREED -> NONE;
    };
  }
}

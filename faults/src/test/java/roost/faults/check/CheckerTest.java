package roost.faults.check;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.faults.check.Checker.Promise.EXACT_BYTES;
import static roost.faults.check.Checker.Promise.JOBS_SURVIVE;
import static roost.faults.check.Checker.Promise.JOB_OUTPUT;
import static roost.faults.check.Checker.Promise.NOTHING_CHANGED;
import static roost.faults.check.Checker.Promise.ONE_ORDER;
import static roost.faults.check.Checker.Promise.PROGRESS;
import static roost.faults.check.Checker.Promise.RECOVERY;
import static roost.faults.history.Op.Kind.ABORT;
import static roost.faults.history.Op.Kind.CLOSE;
import static roost.faults.history.Op.Kind.COMPLETE;
import static roost.faults.history.Op.Kind.CONDITION;
import static roost.faults.history.Op.Kind.CREATE;
import static roost.faults.history.Op.Kind.FAULT;
import static roost.faults.history.Op.Kind.GRANT;
import static roost.faults.history.Op.Kind.GUEST_READ;
import static roost.faults.history.Op.Kind.IMPORT;
import static roost.faults.history.Op.Kind.JOB;
import static roost.faults.history.Op.Kind.LIST;
import static roost.faults.history.Op.Kind.MOVE;
import static roost.faults.history.Op.Kind.READ;
import static roost.faults.history.Op.Kind.REMOVE;
import static roost.faults.history.Op.Kind.REVOKE;
import static roost.faults.history.Op.Kind.SNAPSHOT;
import static roost.faults.history.Op.Kind.TRASH;
import static roost.faults.history.Op.Kind.UPLOAD;
import static roost.faults.history.Op.Kind.WITHDRAW;
import static roost.faults.history.Op.Kind.WRITE;
import static roost.faults.history.Op.Outcome.ABANDONED;
import static roost.faults.history.Op.Outcome.DENIED;
import static roost.faults.history.Op.Outcome.EXISTS;
import static roost.faults.history.Op.Outcome.FAILED;
import static roost.faults.history.Op.Outcome.HUNG;
import static roost.faults.history.Op.Outcome.NOT_FOUND;
import static roost.faults.history.Op.Outcome.OK;
import static roost.faults.history.Op.Outcome.REFUSED;
import static roost.faults.history.Op.Outcome.UNKNOWN;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import roost.faults.check.Checker.Promise;
import roost.faults.check.Checker.Violation;
import roost.faults.history.Demand;
import roost.faults.history.Op;
import roost.faults.history.Op.Kind;
import roost.faults.history.Op.Outcome;

/** Made-up records, each right or wrong in one way. */
class CheckerTest {
  private static final String A = "/k/a";
  private static final String B = "/k/b";
  private static final String ONE = "3:one";
  private static final String TWO = "5:two";
  private static final List<Op> SERVICE =
      List.of(
          op(900, 901, WRITE, "/other/a", ONE, OK),
          op(902, 903, READ, "/other/a", ONE, OK),
          op(904, 905, JOB, "/job", ONE, OK),
          op(906, 907, CONDITION, Checker.AUDIT, "", OK));

  @Test
  void anAcknowledgedFileMustStay() {
    Op write = op(0, 5, WRITE, A, ONE, OK);
    assertThat(broken(write, op(4, 6, READ, A, "", NOT_FOUND))).isEmpty();
    assertThat(broken(write, op(6, 7, READ, A, "", NOT_FOUND))).containsExactly(ONE_ORDER);
    assertThat(broken(write, op(6, 7, LIST, "/k", "", OK))).containsExactly(ONE_ORDER);
    assertThat(broken(write, op(6, 7, REMOVE, A, "", NOT_FOUND))).containsExactly(ONE_ORDER);
  }

  @Test
  void aPurgeEndsTheUploadsBelowItAndNoOthers() {
    String upload = ONE + "#1";
    Op open = op(0, 1, UPLOAD, A, upload, OK);
    Op purge = op(2, 3, REMOVE, "/k", "", OK);
    Op saved = op(4, 5, COMPLETE, A, upload, OK);
    Op gone = op(4, 5, COMPLETE, A, upload, NOT_FOUND);
    assertThat(broken(open, saved, op(6, 7, READ, A, ONE, OK))).isEmpty();
    assertThat(broken(open, purge, gone)).isEmpty();
    assertThat(broken(open, purge, saved)).containsExactly(ONE_ORDER);
    assertThat(broken(open, gone)).containsExactly(ONE_ORDER);
    assertThat(broken(open, op(2, 3, REMOVE, A, "", NOT_FOUND))).containsExactly(ONE_ORDER);
    assertThat(broken(open, op(2, 3, REMOVE, B, "", OK))).containsExactly(ONE_ORDER);
    assertThat(broken(open, saved, op(6, 7, READ, A, "", NOT_FOUND))).containsExactly(ONE_ORDER);
  }

  @Test
  void anAbortEndsItsUpload() {
    String upload = ONE + "#1";
    Op open = op(0, 1, UPLOAD, A, upload, OK);
    Op abort = op(2, 3, ABORT, A, upload, OK);

    assertThat(broken(open, abort, op(4, 5, COMPLETE, A, upload, NOT_FOUND))).isEmpty();
    assertThat(broken(open, abort, op(4, 5, COMPLETE, A, upload, OK))).containsExactly(ONE_ORDER);
    assertThat(broken(open, op(2, 3, ABORT, A, upload, NOT_FOUND))).containsExactly(ONE_ORDER);
  }

  @Test
  void hadoopMissesAFolderOnlyAtACloseAfterItsRemoval() {
    String file = ONE + "#h1";
    Op create = op(0, 1, CREATE, A, file, OK);
    Op gone = op(4, 5, CLOSE, A, file, NOT_FOUND);

    assertThat(broken(create, op(4, 5, CLOSE, A, file, OK), op(6, 7, READ, A, ONE, OK))).isEmpty();
    assertThat(broken(create, op(2, 3, REMOVE, "/k", "", OK), gone)).isEmpty();
    assertThat(broken(create, gone)).containsExactly(ONE_ORDER);
    assertThat(broken(op(0, 1, CREATE, A, file, NOT_FOUND))).containsExactly(ONE_ORDER);
  }

  @Test
  void onceSeenAFileIsSeenByAllEvenBeforeItsCloseReturns() {
    Op write = op(0, 9, WRITE, A, ONE, OK);
    Op seen = op(3, 4, READ, A, ONE, OK);
    assertThat(broken(write, op(1, 2, READ, A, "", NOT_FOUND), seen)).isEmpty();
    assertThat(broken(write, seen, op(5, 6, READ, A, "", NOT_FOUND))).containsExactly(ONE_ORDER);
  }

  @Test
  void importedFilesArriveWholeAndStay() {
    Op done = op(0, 5, IMPORT, "/i", "a=1 b=2", OK);
    Op half = op(1, 2, READ, "/i", "a=1", OK);
    assertThat(broken(done, half, op(6, 7, READ, "/i", "b=2 a=1", OK))).isEmpty();
    assertThat(broken(done, op(1, 2, READ, "/i", "a=0", OK))).containsExactly(EXACT_BYTES);
    assertThat(broken(done, half, op(3, 4, READ, "/i", "b=2", OK))).containsExactly(ONE_ORDER);
    assertThat(broken(done, op(6, 7, READ, "/i", "a=1", OK))).containsExactly(ONE_ORDER);
    assertThat(broken(done, op(6, 7, READ, "/i", "", NOT_FOUND))).containsExactly(ONE_ORDER);
    assertThat(broken(op(0, 5, IMPORT, "/i", "a=1", FAILED))).containsExactly(JOBS_SURVIVE);
  }

  @Test
  void anImportThatHasEndedAddsNoFile() {
    Op half = op(6, 7, READ, "/i", "a=1", OK);
    Op all = op(10, 11, READ, "/i", "a=1 b=2", OK);
    Op cancelled = op(0, 5, IMPORT, "/i", all.value(), ABANDONED);
    Op resumed = op(8, 9, IMPORT, "/i", all.value(), OK);
    assertThat(broken(cancelled, half, all)).containsExactly(NOTHING_CHANGED);
    assertThat(broken(cancelled, half, resumed, all)).isEmpty();
    assertThat(broken(op(0, 5, IMPORT, "/i", all.value(), UNKNOWN), half, all)).isEmpty();
    Op removed = op(12, 13, REMOVE, "/i", "", OK);
    assertThat(broken(resumed, removed, op(14, 15, READ, "/i", "", NOT_FOUND))).isEmpty();
    assertThat(broken(resumed, removed, op(14, 15, READ, "/i", "a=1", OK)))
        .containsExactly(NOTHING_CHANGED);
  }

  @Test
  void onlyAPurgeChangesASnapshot() {
    String frozen = "/k" + Op.FROZEN + "/1";
    Op write = op(0, 1, WRITE, "/k/d/a", ONE, OK);
    Op take = op(2, 3, SNAPSHOT, "/k/d", frozen, OK);
    Op trash = op(4, 5, TRASH, "/k/d/a", "", OK);
    Op purge = op(4, 5, REMOVE, "/k/d/a", "", OK);
    Op shown = op(6, 7, READ, frozen + "/a", ONE, OK);
    Op gone = op(6, 7, READ, frozen + "/a", "", NOT_FOUND);
    assertThat(broken(write, take, trash, shown)).isEmpty();
    assertThat(broken(write, take, trash, gone)).containsExactly(ONE_ORDER);
    assertThat(broken(write, take, purge, gone)).isEmpty();
    assertThat(broken(write, take, purge, shown)).containsExactly(ONE_ORDER);
    Op later = op(4, 5, WRITE, "/k/d/b", TWO, OK);
    assertThat(broken(write, take, later, op(6, 7, READ, frozen + "/b", TWO, OK)))
        .containsExactly(ONE_ORDER);
  }

  @Test
  void aGuestReadsExactlyWhileSheHasTheRight() {
    Op write = op(0, 1, WRITE, A, ONE, OK);
    Op grant = op(4, 5, GRANT, "/k", "eve", OK);
    Op revoke = op(6, 7, REVOKE, "/k", "eve", OK);
    Op read = op(8, 9, GUEST_READ, A, ONE, OK);
    Op denied = op(8, 9, GUEST_READ, A, "", DENIED);
    assertThat(broken(write, grant, read)).isEmpty();
    assertThat(broken(write, grant, revoke, denied)).isEmpty();
    assertThat(broken(write, read)).containsExactly(ONE_ORDER);
    assertThat(broken(write, grant, denied)).containsExactly(ONE_ORDER);
    assertThat(broken(write, grant, revoke, read)).containsExactly(ONE_ORDER);
    assertThat(broken(write, op(2, 3, WITHDRAW, "/k", "eve", OK), grant, read))
        .containsExactly(ONE_ORDER);
    assertThat(broken(write, grant, op(8, 9, GUEST_READ, A, TWO, OK))).containsExactly(EXACT_BYTES);
  }

  @Test
  void aRemovedFileMustNotComeBack() {
    assertThat(
            broken(
                op(0, 1, WRITE, A, ONE, OK),
                op(2, 3, REMOVE, A, "", OK),
                op(4, 5, READ, A, ONE, OK)))
        .containsExactly(ONE_ORDER);
  }

  @Test
  void bytesAndSizesMustBeExact() {
    Op write = op(0, 1, WRITE, A, ONE, OK);
    assertThat(broken(write, op(2, 3, READ, A, "2:on", OK))).containsExactly(EXACT_BYTES);
    assertThat(broken(write, op(2, 3, LIST, "/k", "/k/a=3", OK))).isEmpty();
    assertThat(broken(write, op(2, 3, LIST, "/k", "/k/a=2", OK))).containsExactly(ONE_ORDER);
  }

  @Test
  void ofTwoWritersExactlyOneWins() {
    Op first = op(0, 5, WRITE, A, ONE, OK);
    assertThat(broken(first, op(1, 2, WRITE, A, TWO, EXISTS))).isEmpty();
    assertThat(broken(first, op(1, 2, WRITE, A, TWO, OK))).containsExactly(ONE_ORDER);
    assertThat(broken(op(0, 5, WRITE, A, ONE, EXISTS))).containsExactly(ONE_ORDER);
  }

  @Test
  void whatWasRefusedOrAbandonedLeavesNoTrace() {
    for (Outcome outcome : List.of(REFUSED, ABANDONED)) {
      Op write = op(0, 1, WRITE, A, ONE, outcome);
      assertThat(broken(write, op(8, 9, READ, A, ONE, OK))).containsExactly(NOTHING_CHANGED);
      assertThat(broken(write, op(8, 9, LIST, "/k", "", OK))).containsExactly(ONE_ORDER);
    }
    assertThat(
            broken(
                op(0, 1, WRITE, A, ONE, OK),
                op(2, 3, REMOVE, A, "", REFUSED),
                op(4, 5, READ, A, "", NOT_FOUND)))
        .containsExactly(ONE_ORDER);
  }

  @Test
  void anUnknownOutcomeTakesEffectLateOrNeverButNotTwice() {
    Op write = op(2, 3, WRITE, A, ONE, UNKNOWN);
    Op absent = op(4, 5, READ, A, "", NOT_FOUND);
    Op present = op(6, 7, READ, A, ONE, OK);
    assertThat(broken(write, absent)).isEmpty();
    assertThat(broken(write, absent, present)).isEmpty();
    assertThat(broken(write, op(0, 1, READ, A, ONE, OK))).containsExactly(ONE_ORDER);
    assertThat(broken(write, present, op(8, 9, REMOVE, A, "", OK), op(10, 11, READ, A, ONE, OK)))
        .containsExactly(ONE_ORDER);
  }

  @Test
  void aTreeMovesInOneStepAndNeverOverwrites() {
    Op x = op(0, 1, WRITE, "/k/d/x", ONE, OK);
    Op y = op(0, 1, WRITE, "/k/d/y", TWO, OK);
    Op move = op(2, 9, MOVE, "/k/d", "/k/e", OK);
    assertThat(broken(x, y, move, op(3, 4, LIST, "/k", "/k/e/ /k/e/x=3 /k/e/y=5", OK))).isEmpty();
    assertThat(broken(x, y, move, op(3, 4, LIST, "/k", "/k/d/ /k/d/y=5 /k/e/ /k/e/x=3", OK)))
        .containsExactly(ONE_ORDER);
    assertThat(broken(x, y, move, op(10, 11, READ, "/k/d/x", ONE, OK))).containsExactly(ONE_ORDER);
    assertThat(broken(x, y, op(2, 3, MOVE, "/k/d/x", "/k/d/y", OK))).containsExactly(ONE_ORDER);
  }

  @Test
  void aJobsOutputIsWholeOrAbsent() {
    Op job = op(0, 5, JOB, "/out", ONE, OK);
    assertThat(broken(job, op(3, 4, READ, "/out", ONE, OK))).isEmpty();
    assertThat(broken(job, op(3, 4, READ, "/out", TWO, OK))).containsExactly(JOB_OUTPUT);
    assertThat(broken(job, op(6, 7, READ, "/out", "", NOT_FOUND))).containsExactly(ONE_ORDER);
    assertThat(broken(job, op(0, 5, JOB, "/out", ONE, OK))).containsExactly(ONE_ORDER);
    assertThat(broken(op(0, 5, JOB, "/out", ONE, FAILED))).containsExactly(JOBS_SURVIVE);
  }

  @Test
  void refusingEverythingDoesNotPass() {
    List<Op> refusals = List.of(op(0, 1, WRITE, A, ONE, REFUSED), SERVICE.getLast());
    assertThat(Checker.check(refusals)).extracting(Violation::promise).containsExactly(PROGRESS);
  }

  @Test
  void serviceMustGoOnDuringATolerableFault() {
    Op fault = op(800, 950, FAULT, "kill", Demand.LOSS.toString(), OK);
    assertThat(broken(fault)).isEmpty();
    assertThat(broken(op(0, 903, FAULT, "kill-all", "", OK))).isEmpty();
    assertThat(broken(op(0, 903, FAULT, "kill", Demand.LOSS.toString(), OK)))
        .containsExactly(PROGRESS);
    assertThat(broken(fault, op(700, 960, JOB, "/slow", ONE, OK))).containsExactly(PROGRESS);
    assertThat(broken(op(0, Long.MAX_VALUE, READ, A, "", HUNG))).containsExactly(PROGRESS);
  }

  @Test
  void aFaultMayStallNoCallForLongFailNoWriteAndCauseFewReruns() {
    long second = 1_000_000;
    Op fault = op(0, 60 * second, FAULT, "cut", new Demand(10, 50).toString(), OK);
    assertThat(broken(fault, op(second, 11 * second, WRITE, A, ONE, OK))).isEmpty();
    assertThat(broken(fault, op(second, 12 * second, WRITE, A, ONE, OK))).containsExactly(PROGRESS);
    assertThat(broken(fault, op(55 * second, 90 * second, WRITE, A, ONE, OK))).isEmpty();
    assertThat(broken(fault, op(1, 2, WRITE, A, ONE, REFUSED))).containsExactly(PROGRESS);
    assertThat(broken(fault, op(1, 2, Kind.RERUNS, "job 1", "50", OK))).isEmpty();
    assertThat(broken(fault, op(1, 2, Kind.RERUNS, "job 1", "51", OK))).containsExactly(PROGRESS);
  }

  @Test
  void theClusterMustHealAndBeAudited() {
    assertThat(broken(op(0, 1, CONDITION, "fsck", "", FAILED))).containsExactly(RECOVERY);
    assertThat(Checker.check(SERVICE.subList(0, 3)))
        .extracting(Violation::promise)
        .containsExactly(RECOVERY);
  }

  @Test
  void theSearchAgreesWithTryingEveryOrder() {
    Random random = new Random(1);
    int explained = 0;
    for (int round = 0; round < 20_000; round++) {
      List<Op> ops = new ArrayList<>();
      for (int i = random.nextInt(2, 7); i > 0; i--) {
        ops.add(randomOp(random));
      }
      boolean expected = someOrderWorks(Names.EMPTY, ops);
      assertThat(Linearizability.violation(ops).isEmpty()).as("%s", ops).isEqualTo(expected);
      explained += expected ? 1 : 0;
    }
    assertThat(explained).isBetween(2_000, 18_000);
  }

  private static Op randomOp(Random random) {
    int start = random.nextInt(10);
    int end = start + random.nextInt(6);
    String path = random.nextInt(4) == 0 ? B : A;
    String content = random.nextBoolean() ? ONE : TWO;
    Outcome outcome = List.of(OK, OK, UNKNOWN).get(random.nextInt(3));
    return switch (random.nextInt(7)) {
      case 0, 1 -> op(start, end, WRITE, path, content, outcome);
      case 2 -> op(start, end, WRITE, path, content, EXISTS);
      case 3 -> op(start, end, READ, path, content, OK);
      case 4 -> op(start, end, READ, path, "", NOT_FOUND);
      case 5 -> op(start, end, MOVE, path, path.equals(A) ? B : A, outcome);
      default -> op(start, end, REMOVE, path, "", outcome);
    };
  }

  private static boolean someOrderWorks(Names names, List<Op> left) {
    List<Op> certain = left.stream().filter(op -> op.outcome() != UNKNOWN).toList();
    for (Op next : left) {
      if (certain.stream().noneMatch(op -> op.end() < next.start()) && names.allows(next)) {
        List<Op> rest = new ArrayList<>(left);
        rest.remove(next);
        boolean changes = next.kind() != READ && next.outcome() != EXISTS;
        if (someOrderWorks(changes ? names.after(next) : names, rest)) {
          return true;
        }
      }
    }
    return certain.isEmpty();
  }

  private static List<Promise> broken(Op... ops) {
    List<Op> record = new ArrayList<>(SERVICE);
    record.addAll(List.of(ops));
    return Checker.check(record).stream().map(Violation::promise).toList();
  }

  private static Op op(
      long start, long end, Kind kind, String path, String value, Outcome outcome) {
    return new Op(start, end, kind, path, value, outcome, "");
  }
}

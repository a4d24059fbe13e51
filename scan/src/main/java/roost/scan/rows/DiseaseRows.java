package roost.scan.rows;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import roost.scan.added.Leak;
import roost.scan.casecontrol.DiseaseTester;
import roost.scan.exact.Answer;
import roost.scan.exact.ExactRow;
import roost.scan.exact.ExactTester;
import roost.scan.stats.Reporting;
import roost.scan.stats.Result;
import roost.scan.stats.Result.Outcome;
import roost.scan.stats.Trait;

/**
 * Hands a pass's case/control rows to their blocks. Those that need an exact fit wait for others,
 * with which they share their sweeps and the machine's idle cores.
 */
final class DiseaseRows implements DiseaseTester.Rows {
  /** A row waits for so many others at most. */
  private static final int MOST_PASSED = 1 << 14;

  private record Waiting(
      Block.Entry entry, Trait trait, Alleles alleles, ExactRow row, Result result) {}

  private final Study study;
  private final Core core;
  private final Core.Task task;
  private final ConditionalRows conditional;
  private final Leak.Reader leaks = new Leak.Reader();
  private final List<Waiting> waiting = new ArrayList<>();
  private int sinceFirst;

  DiseaseRows(Study study, Core core, Core.Task task) {
    this.study = study;
    this.core = core;
    this.task = task;
    conditional = new ConditionalRows(study, task, core.clock());
  }

  @Override
  public void take(int place, Trait trait, int called, long units, DiseaseTester.Test test)
      throws IOException {
    Block.Entry entry = task.entries().get(place);
    if (entry.variant.repeated()) {
      entry.setRepeated(trait);
      return;
    }
    Alleles alleles = entry.variant.alleles(study, trait, called, units);
    if (entry.admits(trait, alleles)) {
      Result result = new Result();
      long start = System.nanoTime();
      Answer answer = test.run(result);
      if (answer instanceof ExactRow row) {
        waiting.add(new Waiting(entry, trait, alleles, row, result));
      } else {
        if (answer.outcome() == Outcome.TESTED) {
          charge(entry, result, start);
        }
        set(entry, trait, alleles, answer.outcome(), result);
      }
    }
    if (!waiting.isEmpty() && ++sinceFirst == MOST_PASSED) {
      finish();
    }
  }

  private void charge(Block.Entry entry, Result result, long start) {
    if (result.tier() != Result.Tier.STEP) {
      core.clock().charge(entry, RowPath.SECOND_STEP, start);
    } else if (!Reporting.isNormal(result.statistic())) {
      core.clock().charge(entry, RowPath.TAILS, start);
    }
  }

  private void set(
      Block.Entry entry, Trait trait, Alleles alleles, Outcome outcome, Result result) {
    boolean mayChange = outcome == Outcome.TESTED && study.isConditional();
    entry.set(
        trait,
        alleles,
        mayChange ? conditional.correct(entry, trait, alleles, result) : outcome,
        result,
        leaks);
  }

  /** Fits the rows that wait. */
  void finish() throws IOException {
    if (waiting.isEmpty()) {
      return;
    }
    int most = ExactTester.together(study.diseaseSamples().tiles(), task.work().exactRows());
    int batches = Math.ceilDiv(waiting.size(), most);
    List<Cores.Work<Core>> work = new ArrayList<>();
    for (int i = 0; i < batches; i++) {
      List<Waiting> rows =
          waiting.subList(i * waiting.size() / batches, (i + 1) * waiting.size() / batches);
      work.add(any -> fit(rows, any));
    }
    long start = System.nanoTime();
    study.cores().share(core, work);
    core.clock().leaveOut(start);
    for (Waiting each : waiting) {
      if (each.entry().isWanted()) {
        charge(each.entry(), each.row());
        set(each.entry(), each.trait(), each.alleles(), each.row().outcome(), each.result());
      }
    }
    waiting.clear();
    sinceFirst = 0;
  }

  private void charge(Block.Entry entry, ExactRow row) {
    core.clock().chargeApart(entry, RowPath.EXACT_IN_FLOATS, row.nanosInFloats());
    if (row.isInDoubles()) {
      core.clock().chargeApart(entry, RowPath.FULL_IN_DOUBLES, row.nanosInDoubles());
    }
  }

  private void fit(List<Waiting> rows, Core on) {
    on.fit(
        rows.stream().filter(each -> each.entry().isWanted()).map(Waiting::row).toList(),
        task.progress());
  }
}

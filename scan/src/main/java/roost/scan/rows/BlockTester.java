package roost.scan.rows;

import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import roost.scan.added.Leak;
import roost.scan.levels.LevelFit;
import roost.scan.levels.Levels;
import roost.scan.levels.RefittedRow;
import roost.scan.stats.LinearRow;
import roost.scan.stats.LinearTest;
import roost.scan.stats.Result;
import roost.scan.stats.Result.Outcome;
import roost.scan.stats.Subject;
import roost.scan.stats.Trait;
import roost.scan.sums.BlockSums;
import roost.scan.sums.Calls;
import roost.scan.sums.DenseSums;
import roost.scan.sums.Design;
import roost.scan.sums.FloatError;
import roost.scan.sums.Layout;
import roost.scan.sums.ListSums;
import roost.scan.sums.NarrowSums;
import roost.scan.sums.Panel;
import roost.scan.sums.SpanSums;
import roost.scan.support.DoubleStore;
import roost.scan.tails.Shape;
import roost.scan.tails.TailTest;

/** Tests blocks of variants against a study's panels. Not thread-safe. */
final class BlockTester {
  private final Study study;
  private final Design design;
  private final BlockSums sums;
  private final LinearTest linear;
  private final TailTest tails = new TailTest();
  private final TailTest tailsOfRefits = new TailTest();
  private final Leak.Reader leaks = new Leak.Reader();
  private final NarrowSums summer;
  private final SpanSums spanSums;
  private final FloatError floats;
  private final DoubleStore.Buffer buffer = new DoubleStore.Buffer();
  private final Result result = new Result();
  private final double[] samples;
  private final double[] carriers;
  private final Runnable progress;
  private final Supplier<ShareClock> clock;

  /** Takes what to call while it works, since a block may write no row for hours. */
  BlockTester(Study study, Runnable progress, Supplier<ShareClock> clock) {
    this.progress = progress;
    this.clock = clock;
    this.study = study;
    design = study.design();
    Layout layout = design.layout();
    linear = new LinearTest(study.covariates(), progress);
    sums = new BlockSums(design);
    summer = new NarrowSums(design);
    spanSums = new SpanSums(layout.sampleSums());
    floats = new FloatError(layout);
    samples = Layout.allocate(layout.sampleSums());
    carriers = Layout.allocate(layout.carrierSums());
  }

  /** Hands each row to its block. */
  void test(Core.Task task, List<TraitGroup> groups) {
    List<Calls> calls = task.calls();
    SpanSums.Stops stops = new SpanSums.Stops(calls);
    ListSums.Routes routes = new ListSums.Routes(study.lists(), calls);
    sums.take(calls);
    tails.startBlock(task.work().cells());
    int atOnce = sums.panelsFitting(groups.getFirst().width(), task.work().sums());
    for (int first = 0; first < groups.size(); first += atOnce) {
      List<TraitGroup> some = groups.subList(first, Math.min(groups.size(), first + atOnce));
      sums.sumCommon(some.stream().map(this::sourceOf).toList(), progress);
      for (TraitGroup group : some) {
        test(task.entries(), stops, routes, group);
      }
    }
    sums.take(List.of()); // This tester may outlive the block's reducer.
    tails.startBlock(0);
  }

  private DenseSums.Source sourceOf(TraitGroup group) {
    return new DenseSums.Source(
        group.width(), group.residuals(), group.traits().stream().map(study::usableSlots).toList());
  }

  private void test(
      List<Block.Entry> block, SpanSums.Stops stops, ListSums.Routes routes, TraitGroup group) {
    Panel panel = group.panel(buffer);
    sums.start(panel, group.traits().size());
    for (int lane = 0; lane < group.traits().size(); lane++) {
      spanSums.sum(stops, summer.running(panel, lane));
      test(block, routes, group, panel, lane);
    }
  }

  private void test(
      List<Block.Entry> block, ListSums.Routes routes, TraitGroup group, Panel panel, int lane) {
    Trait trait = group.traits().get(lane);
    ListSums.Totals totals = group.listSums().get(lane).start(routes, panel, lane, summer);
    tails.take(group.shapes().get(lane).orElse(null));
    sums.startPhenotype(study.usableSlots(trait));
    for (int i = 0; i < block.size(); i++) {
      progress.run();
      Block.Entry entry = block.get(i);
      Variant variant = entry.variant;
      double[] covered = variant.calls().spans() == null ? totals.of(i) : spanSums.of(i);
      if (variant.repeated()) {
        entry.setRepeated(trait);
        continue;
      }
      System.arraycopy(covered, 0, samples, 0, design.layout().sampleSums());
      sums.subtractUncalled(i, lane, samples, floats);
      sums.pickCarriers(i, lane, carriers);
      Subject subject = new Subject(trait, variant.calls(), panel, lane, samples, carriers);
      test(entry, subject, () -> sumInDoubles(subject, covered));
    }
  }

  private void sumInDoubles(Subject subject, double[] covered) {
    summer.sumSamples(subject.panel(), subject.lane(), subject.calls().missing(), samples);
    for (int sum = 0; sum < design.layout().sampleSums(); sum++) {
      samples[sum] = covered[sum] - samples[sum];
    }
  }

  private void test(Block.Entry entry, Subject subject, Runnable sumInDoubles) {
    Trait trait = subject.trait();
    Alleles alleles =
        entry.variant.alleles(
            study, trait, (int) samples[Layout.COUNT], (long) carriers[Layout.COPIES]);
    if (entry.admits(trait, alleles)) {
      Outcome outcome = linear.test(subject, floats, sumInDoubles, result);
      SexesOnX sexes = entry.variant.sexes();
      if (outcome == Outcome.TESTED && sexes != null) {
        long start = System.nanoTime();
        outcome = sexes.areTooVague() ? Outcome.UNKNOWN_SEX : testBeside(sexes, subject);
        clock.get().charge(entry, RowPath.SMALL_LEVELS, start);
      } else if (outcome == Outcome.TESTED && tails.concerns(result.statistic())) {
        long start = System.nanoTime();
        tails.correct(linear.row(subject, result), result);
        if (GuardedRow.mayChange(study, entry.variant, result)) {
          guard(entry.variant, subject);
        }
        clock.get().charge(entry, RowPath.LINEAR_TAILS, start);
      }
      entry.set(trait, alleles, outcome, result, leaks);
    }
  }

  private void guard(Variant variant, Subject subject) {
    new GuardedRow(
            study,
            subject.trait(),
            variant,
            result,
            slot -> subject.panel().residual(slot, subject.lane()),
            (more, groups, into) -> testBeside(more, groups, subject, into))
        .guard(result::raiseP);
  }

  private Outcome testBeside(SexesOnX sexes, Subject subject) {
    return testBeside(
        sexes.covariates(design.slots()), List.of(sexes.men(), sexes.unknown()), subject, result);
  }

  private Outcome testBeside(
      List<float[]> more, List<BitSet> groups, Subject subject, Result result) {
    int[] slots = subject.usable(subject.calls().calledSlots(study.lists()));
    LevelFit fit =
        LevelFit.linear(
            design,
            more,
            Levels.of(slots, design),
            slot -> subject.panel().residual(slot, subject.lane()));
    RefittedRow row = new RefittedRow(fit, subject.calls().carriers());
    Outcome outcome = row.test(subject.trait().unit(), result);
    if (outcome == Outcome.TESTED && tails.concerns(result.statistic())) {
      // The phenotype's own shape knows neither these covariates' means nor the groups' spreads.
      Trait trait = subject.trait();
      LinearRow.Samples own = row.samples();
      tailsOfRefits.take(
          Shape.find(
              study.features().with(groups),
              own.slots(),
              own.residuals(),
              slot -> trait.values().applyAsDouble(slot) / trait.unit(),
              fit.rank()));
      tailsOfRefits.correct(row, result);
    }
    return outcome;
  }
}

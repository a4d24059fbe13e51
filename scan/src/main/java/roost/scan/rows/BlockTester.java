package roost.scan.rows;

import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import roost.scan.stats.CaseControlTest;
import roost.scan.stats.LinearTest;
import roost.scan.stats.Result;
import roost.scan.stats.Result.Outcome;
import roost.scan.stats.Subject;
import roost.scan.stats.Trait;
import roost.scan.sums.Block;
import roost.scan.sums.BlockSums;
import roost.scan.sums.Design;
import roost.scan.sums.Layout;
import roost.scan.sums.ListSums;
import roost.scan.sums.LoneBlock;
import roost.scan.sums.LoneWeightedBlock;
import roost.scan.sums.Panel;
import roost.scan.sums.SharedBlock;
import roost.scan.sums.Summers;
import roost.scan.sums.WeightedBlock;
import roost.scan.text.DoubleStore;

/** Tests blocks of variants against a study's panels. Not thread-safe. */
final class BlockTester {
  /** Panels of one kind take turns with one {@link BlockSums}. */
  private enum Kind {
    LONE,
    SHARED,
    LONE_WEIGHTED,
    WEIGHTED;

    static Kind of(TraitGroup group) {
      if (group.method() == Method.SHARED_LINEAR) {
        return group.width() == 1 ? LONE : SHARED;
      }
      return group.width() == 1 ? LONE_WEIGHTED : WEIGHTED;
    }
  }

  private final Study study;
  private final List<TraitGroup> groups;
  private final Design design;
  private final Map<Kind, BlockSums> sumsByKind = new EnumMap<>(Kind.class);
  private final LinearTest linear;
  private final CaseControlTest caseControl;
  private final Summers summers = new Summers();
  private final Result result = new Result();
  private final double[] samples;
  private final double[] carriers;
  private final Runnable progress;

  /** Takes what to call while it works, since a block may write no row for hours. */
  BlockTester(Study study, RowFilters filters, Runnable progress) {
    this.progress = progress;
    this.study = study;
    groups = study.groups();
    design = study.design();
    Layout layout = design.layout();
    linear = new LinearTest(study.covariates(), progress);
    caseControl = new CaseControlTest(study.covariates(), filters.maxLog10P(), progress);
    groups.forEach(group -> sumsByKind.computeIfAbsent(Kind.of(group), this::newSums));
    samples = Layout.allocate(layout.sampleSums());
    carriers = Layout.allocate(layout.carrierSums());
  }

  private BlockSums newSums(Kind kind) {
    return switch (kind) {
      case LONE -> new LoneBlock(design);
      case SHARED -> new SharedBlock(design);
      case LONE_WEIGHTED -> new LoneWeightedBlock(design);
      case WEIGHTED -> new WeightedBlock(design, summers);
    };
  }

  /** Hands each row to its phenotype's part. */
  void test(List<Variant> block, DoubleStore.Buffer buffer, List<Part> parts) throws IOException {
    Block lists = Block.of(block.stream().map(Variant::calls).toList());
    sumsByKind.values().forEach(sums -> sums.take(lists));
    for (TraitGroup group : groups) {
      test(
          block,
          group,
          group.panel(buffer),
          group.traits().stream().map(trait -> parts.get(trait.index())).toList());
    }
  }

  private void test(List<Variant> block, TraitGroup group, Panel panel, List<Part> lanes)
      throws IOException {
    BlockSums sums = Objects.requireNonNull(sumsByKind.get(Kind.of(group)));
    sums.start(panel, lanes.size());
    ListSums.Totals totals = group.listSums().start();
    int length = design.layout().sampleSums();
    for (int i = 0; i < block.size(); i++) {
      progress.run();
      Variant variant = block.get(i);
      if (variant.repeated()) {
        for (Part part : lanes) {
          part.writeRepeated(variant);
        }
        continue;
      }
      double[] covered = totals.of(variant.calls().lists(), panel, summers.of(panel));
      for (int lane = 0; lane < lanes.size(); lane++) {
        sums.pick(panel, i, lane, samples, carriers);
        for (int sum = 0; sum < length; sum++) {
          samples[sum] = covered[sum * panel.width() + lane] - samples[sum];
        }
        Part part = lanes.get(lane);
        test(
            variant,
            new Subject(part.trait(), variant.calls(), panel, lane, samples, carriers),
            part);
      }
    }
    totals.finish();
  }

  private void test(Variant variant, Subject subject, Part part) throws IOException {
    Alleles alleles =
        new Alleles(
            (int) samples[Layout.COUNT],
            (long) carriers[Layout.COPIES],
            subject.calls().countsRef(),
            variant.halved());
    Haploids haploids = variant.haploids();
    if (haploids != null && !variant.halved()) {
      long[] usable = study.usableSlots(part.trait());
      alleles =
          alleles.withHaploids(
              haploids.countAmong(usable), haploids.unitsAmong(usable, variant.calls().carriers()));
    }
    if (part.admits(alleles)) {
      Trait trait = part.trait();
      Outcome outcome =
          trait.linear() ? linear.test(subject, result) : caseControl.test(subject, result);
      part.write(variant, alleles, outcome, result);
    }
  }
}

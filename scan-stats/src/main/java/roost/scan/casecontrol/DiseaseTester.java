package roost.scan.casecontrol;

import static roost.scan.casecontrol.Floats.STRIP;

import java.io.IOException;
import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import roost.scan.exact.Answer;
import roost.scan.stats.Result;
import roost.scan.stats.Trait;
import roost.scan.sums.Calls;
import roost.scan.sums.SpanSums;
import roost.scan.support.DoubleStore;

/** Tests blocks of variants against all diseases, a panel at a time. Not thread-safe. */
public final class DiseaseTester {
  /** Takes each disease's rows in the order of the block. A variant is its place there. */
  public interface Rows {
    /** With the row's called samples, and their units of the counted allele. */
    void take(int variant, Trait trait, int called, long units, Test test) throws IOException;
  }

  /** To be run at once, or not at all if the row isn't wanted. */
  @FunctionalInterface
  public interface Test {
    Answer run(Result into);
  }

  /**
   * {@link DenseScores} takes so many panels at once, since it repeats some work for each variant.
   */
  private static final int DENSE_PANELS = 4;

  /** A block's variants, and what all panels share of them. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Block(
      List<Genotype> variants,
      ListRoutes routes,
      SpanSums.Stops stops,
      int[] densePlaces,
      Deque<Members> spare) {}

  private final Samples samples;
  private final List<NullModel> models;
  private final Runnable progress;
  private final int width;
  private final long drawBytes;
  private final List<DoubleStore.Buffer> buffers;
  private final PanelSums panelSums;
  private final List<SpanSums> spanSums;

  /** By variant and lane of a strip. Each disease's lists are fetched once for all of them. */
  private final ListTotals[][] totals;

  private final Baseline baseline;
  private final DenseScores denseScores;
  private final List<DenseScores.Sums> denseSums;
  private final RowTester tester;

  /** Between blocks they give way to the core's other work. */
  private SoftReference<Deque<Members>> spareMembers = new SoftReference<>(null);

  /**
   * @param panelBytes the heap for one panel's models and draws. No result depends on it
   * @param maxLog10P above it a row is not written, and gets no effect
   */
  public DiseaseTester(Diseases diseases, long panelBytes, double maxLog10P, Runnable progress) {
    samples = diseases.samples;
    models = diseases.models;
    this.progress = progress;
    long each =
        models.stream().mapToLong(model -> model.stored().fetchedBytes()).max().orElse(0) + 1;
    each += PanelOdds.bytesEach(samples);
    width = Math.clamp(Math.min(models.size(), panelBytes * 3 / 4 / each), 1, PanelTile.WIDTH);
    drawBytes = panelBytes / width - each;
    buffers = Stream.generate(DoubleStore.Buffer::new).limit(3L * width).toList();
    PanelOdds odds = new PanelOdds(samples, width);
    panelSums = new PanelSums(samples, odds, width);
    spanSums =
        Stream.generate(() -> new SpanSums(ListTotals.length(samples))).limit(width).toList();
    int lanes = Math.min(STRIP, width);
    tester = new RowTester(samples, odds, width, panelBytes, maxLog10P, progress);
    totals = new ListTotals[tester.group.size][lanes];
    for (ListTotals[] ofVariant : totals) {
      Arrays.setAll(ofVariant, _ -> new ListTotals(samples));
    }
    baseline = new Baseline(samples);
    denseScores = new DenseScores(samples);
    denseSums =
        Stream.generate(() -> new DenseScores.Sums(samples))
            .limit((long) totals.length * lanes)
            .toList();
  }

  /** The heap that each variant of a block needs for its sums. */
  public long bytesPerVariant() {
    return panelSums.bytesPerVariant();
  }

  /** What one needs beyond that unless it {@link Diseases#isRare is rare}. */
  public long bytesUnlessRare() {
    return panelSums.bytesUnlessRare() + denseScores.bytesPerVariant(DENSE_PANELS * width);
  }

  /** What one with spans needs beyond that. */
  public long bytesForSpans() {
    return (long) Double.BYTES * width * ListTotals.length(samples);
  }

  public void test(List<Calls> block, Rows rows) throws IOException {
    test(block.stream().map(VariantFacts::new).toList(), 0, models.size(), rows);
  }

  /** Tests only the diseases in this range of {@link Diseases#traits}. */
  public void test(List<VariantFacts> shared, int from, int to, Rows rows) throws IOException {
    List<Calls> calls = shared.stream().map(own -> own.calls).toList();
    List<Genotype> variants =
        shared.stream().map(own -> new Genotype(samples, own, baseline)).toList();
    List<Genotype> dense = variants.stream().filter(variant -> variant.dense).toList();
    int[] places = placesAmong(variants, variant -> variant.dense, 0);
    Deque<Members> spare = Objects.requireNonNullElseGet(spareMembers.get(), ArrayDeque::new);
    spareMembers = new SoftReference<>(spare);
    Block block =
        new Block(
            variants, new ListRoutes(samples, calls), new SpanSums.Stops(calls), places, spare);
    for (int start = from; start < to; start += DENSE_PANELS * width) {
      List<NullModel> some = models.subList(start, Math.min(to, start + DENSE_PANELS * width));
      denseScores.sum(dense, some.stream().filter(NullModel::takesOneStep).toList(), progress);
      for (int first = 0; first < some.size(); first += width) {
        new Panel(block, some, first).test(rows);
      }
    }
    denseScores.sum(List.of(), List.of(), progress); // This tester may outlive the block.
  }

  /** One panel's pass over a block. */
  private final class Panel {
    private final Block block;
    private final List<Genotype> variants;
    private final List<Lane> lanes = new ArrayList<>();

    /** Each lane's place among the diseases of the dense scores, if it has one. */
    private final int[] densePlaces;

    /** Takes those of the dense scores' range, from one on. */
    Panel(Block block, List<NullModel> range, int first) {
      this.block = block;
      variants = block.variants();
      densePlaces = placesAmong(range, NullModel::takesOneStep, first);
      for (int i = 0; i < Math.min(width, range.size() - first); i++) {
        NullModel model = range.get(first + i);
        lanes.add(
            new Lane(
                samples, model, block.routes(), buffers.subList(3 * i, 3 * i + 3), block.spare()));
        progress.run();
        spanSums.get(i).sum(block.stops(), ListTotals.running(samples, lanes.get(i).odds));
      }
    }

    void test(Rows rows) throws IOException {
      panelSums.sum(variants, lanes, progress);
      sumDenseTails();
      for (int from = 0; from < variants.size(); from += CallBits.VARIANTS) {
        int to = Math.min(variants.size(), from + CallBits.VARIANTS);
        tester.bits.set(variants.subList(from, to));
        for (int first = 0; first < lanes.size(); first += STRIP) {
          List<Lane> strip = lanes.subList(first, Math.min(lanes.size(), first + STRIP));
          tester.group.start(strip, first);
          for (int start = from; start < to; start += totals.length) {
            test(start, Math.min(to, start + totals.length), first, strip.size(), rows);
          }
        }
      }
      tester.bits.set(List.of());
      tester.group.forget();
      lanes.forEach(lane -> lane.trim(-1));
    }

    /** Those dense rows that will need their exact products then go as if they had lists. */
    private void sumDenseTails() {
      List<LoneCarriers.Request> requests = new ArrayList<>();
      DenseScores.Sums room = denseSums.getFirst();
      for (int place = 0; place < lanes.size(); place++) {
        for (int variant = 0; variant < variants.size(); variant++) {
          if (hasDenseScores(variant, place) && needsProducts(variant, place)) {
            denseScores.pick(block.densePlaces()[variant], densePlaces[place], room);
            requests.add(
                new LoneCarriers.Request(row(variant, place), panelSums.of(variant), place, room));
          }
        }
      }
      tester.lone.sum(requests, progress);
    }

    private boolean hasDenseScores(int variant, int place) {
      return variants.get(variant).dense && lanes.get(place).model.takesOneStep();
    }

    private boolean needsProducts(int variant, int place) {
      return denseScores.needsProducts(
          block.densePlaces()[variant],
          densePlaces[place],
          lanes.get(place).model.overall().weight);
    }

    private Row row(int variant, int place) {
      return new Row(lanes.get(place), variants.get(variant), 1 << (variant % CallBits.VARIANTS));
    }

    /** Takes some variants, and so many lanes from the first. */
    private void test(int from, int to, int first, int count, Rows rows) throws IOException {
      int[] likes = new int[to - from];
      for (int i = 1; i < likes.length; i++) {
        likes[i] =
            variants.get(from + i).hasSamplesOf(variants.get(from + i - 1)) ? likes[i - 1] : i;
      }
      BitSet lists = block.routes().changedBy(from, to);
      for (int lane = 0; lane < count; lane++) {
        lanes.get(first + lane).expect(lists);
        for (int i = 0; i < likes.length; i++) {
          if (likes[i] == i) {
            setTotals(from + i, first + lane, totals[i][lane]);
          }
        }
      }
      RowSource[][] sources = new RowSource[to - from][count];
      for (int i = 0; i < sources.length; i++) {
        for (int lane = 0; lane < count; lane++) {
          sources[i][lane] =
              source(
                  from + i, first + lane, totals[likes[i]][lane], denseSums.get(i * count + lane));
        }
      }
      tester.group.take(sources, likes, drawBytes);
      for (int lane = 0; lane < count; lane++) {
        progress.run();
        for (int variant = from; variant < to; variant++) {
          offer(variant, tester.group.of(variant - from), lane, rows);
          if (first + lane == lanes.size() - 1) {
            variants.get(variant).forget();
          }
        }
        lanes.get(first + lane).trim(drawBytes);
      }
    }

    private void setTotals(int variant, int place, ListTotals into) {
      Genotype genotype = variants.get(variant);
      if (genotype.calls.spans() == null) {
        lanes.get(place).setTotals(variant, genotype.absent, into);
      } else {
        into.set(spanSums.get(place).of(variant));
      }
    }

    private RowSource source(int variant, int place, ListTotals own, DenseScores.Sums room) {
      DenseScores.Sums dense = null;
      if (hasDenseScores(variant, place) && !needsProducts(variant, place)) {
        dense = room;
        denseScores.pick(block.densePlaces()[variant], densePlaces[place], dense);
      }
      return new RowSource(row(variant, place), own, panelSums.of(variant), place, dense);
    }

    private void offer(int variant, StripSteps steps, int lane, Rows rows) throws IOException {
      RowSums sums = steps.first(lane).sums;
      rows.take(
          variant,
          steps.source(lane).row().model().trait(),
          sums.count,
          sums.units,
          result -> tester.test(steps, lane, result));
    }
  }

  /** For each of a list from one on, how many before it are chosen. */
  private static <T> int[] placesAmong(List<T> all, Predicate<T> chosen, int first) {
    int[] places = new int[all.size()];
    for (int i = 1; i < places.length; i++) {
      places[i] = places[i - 1] + (chosen.test(all.get(i - 1)) ? 1 : 0);
    }
    return Arrays.copyOfRange(places, first, places.length);
  }
}

package roost.scan.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import roost.scan.support.Lookups;

@Timeout(120)
class PassesTest {
  /** A pass does the work of its first block. */
  private record Load(String name, double weight, Function<Runnable, List<Cores.Work<Object>>> work)
      implements Passes.Load<Load> {
    static Load of(List<Cores.Work<Object>> shares) {
      return new Load("whole", 1, _ -> shares);
    }

    /** A name with a star stands for many variants. */
    @Override
    public int size() {
      return name.endsWith("*") ? Passes.AMPLE_VARIANTS : 1;
    }

    @Override
    public boolean isLike(Load other) {
      return name.charAt(0) == other.name.charAt(0);
    }
  }

  private record Reducer(Thread thread, FutureTask<Boolean> end) {
    void await() throws IOException {
      assertThat(Lookups.resultOf(end)).isTrue();
    }

    void kill() {
      thread.interrupt();
      assertThatThrownBy(this::await).isInstanceOf(InterruptedIOException.class);
    }
  }

  private final List<List<String>> gathered = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Boolean> go = new CompletableFuture<>();
  private Passes<Load, Object> passes = withCores(1);

  private int allowed = Integer.MAX_VALUE;

  private Passes<Load, Object> withCores(int count) {
    return new Passes<>(
        count,
        () -> Math.min(count, allowed),
        Object::new,
        (blocks, progress) -> {
          gathered.add(blocks.stream().map(Load::name).toList());
          return blocks.getFirst().work().apply(progress);
        });
  }

  private void test(List<Cores.Work<Object>> shares) throws IOException {
    passes.test(passes.newTurn(), Load.of(shares), () -> {});
  }

  /** Returns once it waits. */
  private Reducer start(long turn, Load block) {
    FutureTask<Boolean> end =
        new FutureTask<>(
            () -> {
              passes.test(turn, block, () -> {});
              return true;
            });
    Thread thread = Thread.ofPlatform().start(end);
    while (thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.onSpinWait();
    }
    return new Reducer(thread, end);
  }

  private Reducer start(long turn, String name, double weight, Consumer<Runnable> work) {
    return start(turn, new Load(name, weight, progress -> List.of(_ -> work.accept(progress))));
  }

  private void occupyTheCore() {
    var _ = start(-1, "first", 1, _ -> go.join());
  }

  @Test
  void oneReducerGetsAllCores() throws IOException {
    passes = withCores(3);
    List<Object> used = new CopyOnWriteArrayList<>();

    test(together(3, used::add));

    assertThat(used).hasSize(3).doesNotHaveDuplicates();
  }

  @Test
  void onlyAsManyCoresWorkAsTheHeapHasRoomFor() throws IOException {
    passes = withCores(4);
    allowed = 2;
    List<Object> used = new CopyOnWriteArrayList<>();

    List<Cores.Work<Object>> shares = new ArrayList<>(together(2, used::add));
    shares.addAll(Collections.nCopies(4, used::add));

    test(shares);

    assertThat(Set.copyOf(used)).hasSize(2);
  }

  /** Work that ends only if all of it runs at once. */
  private static List<Cores.Work<Object>> together(int count, Cores.Work<Object> then) {
    Phaser all = new Phaser(count);
    return Collections.nCopies(
        count,
        core -> {
          all.arriveAndAwaitAdvance();
          then.run(core);
        });
  }

  @Test
  void idleCoresShareOneCoresWork() throws IOException {
    passes = withCores(3);
    List<Object> used = new CopyOnWriteArrayList<>();

    test(List.of(own -> passes.cores().share(own, together(3, used::add))));

    assertThat(used).hasSize(3).doesNotHaveDuplicates();
  }

  @Test
  void aHelpersFailureEndsTheWorkAndFreesItsCore() throws IOException {
    passes = withCores(2);
    Cores.Work<Object> sharing =
        own ->
            passes
                .cores()
                .share(
                    own,
                    together(
                        2,
                        core -> {
                          if (!core.equals(own)) {
                            throw new IOException("The disk is full");
                          }
                        }));

    assertThatThrownBy(() -> test(List.of(sharing))).hasMessage("The disk is full");

    test(together(2, _ -> {}));
  }

  @Test
  void theOldestBlockGoesFirstWithAllLikeItThatFit() throws IOException {
    occupyTheCore();
    List<Reducer> waiting =
        List.of(
            start(5, "a5", 0.25, _ -> {}),
            start(4, "a4", 0.5, _ -> {}),
            start(3, "a3", 0.25, _ -> {}),
            start(2, "b2", 0.25, _ -> {}),
            start(1, "a1", 0.5, _ -> {}),
            start(0, "a0", 1.5, _ -> {}));

    go.complete(true);
    for (Reducer reducer : waiting) {
      reducer.await();
    }

    assertThat(gathered).hasToString("[[first], [a0], [a1, a3, a5], [b2], [a4]]");
  }

  @Test
  void longBlocksMakeTwoPassesSoThatOneFillsTheOthersEnd() throws IOException {
    passes = withCores(4);
    var _ = start(-1, Load.of(Collections.nCopies(4, _ -> go.join())));
    List<Reducer> waiting =
        IntStream.range(0, 4).mapToObj(i -> start(i, "a" + i + "*", 0.1, _ -> {})).toList();

    go.complete(true);
    for (Reducer reducer : waiting) {
      reducer.await();
    }

    assertThat(gathered).hasToString("[[whole], [a0*, a1*], [a2*, a3*]]");
  }

  @Test
  void aPassGoesOnUntilItsLastReducerIsKilled() throws IOException {
    AtomicInteger steps = new AtomicInteger();
    Consumer<Runnable> endless =
        progress -> {
          for (; ; steps.incrementAndGet()) {
            progress.run();
          }
        };
    occupyTheCore();
    List<Reducer> sharing = List.of(start(0, "a0", 0.5, endless), start(1, "a1", 0.5, endless));
    start(2, "a2", 1, endless).kill();
    go.complete(true);

    for (Reducer reducer : sharing) {
      for (int seen = steps.get(); steps.get() - seen < 10; ) {
        Thread.onSpinWait();
      }
      reducer.kill();
    }

    test(List.of(_ -> {}));
    assertThat(gathered).hasToString("[[first], [a0, a1], [whole]]");
  }

  @Test
  void aFailureEndsItsPassAndNoOther() throws IOException {
    AtomicInteger runs = new AtomicInteger();
    Cores.Work<Object> failing =
        _ -> {
          runs.incrementAndGet();
          throw new IOException("The disk is full");
        };
    occupyTheCore();
    Load block = new Load("a", 0.5, _ -> List.of(failing, failing));
    List<Reducer> sharing = List.of(start(0, block), start(1, block));
    Reducer later = start(2, "a2", 0.5, _ -> {});

    go.complete(true);

    sharing.forEach(each -> assertThatThrownBy(each::await).hasMessage("The disk is full"));
    later.await();
    assertThat(runs).hasValue(1);
  }

  @Test
  void reducersThatSharePassesWriteTheRowsThatEachDoesAlone(@TempDir Path folder)
      throws IOException {
    Cohort cohort = new Cohort(400, 1);
    cohort.batches(100, 400);
    IntStream.range(0, 40)
        .forEach(_ -> cohort.variant(_ -> cohort.sometimesMissing(0.02, cohort.call(0.2))));
    for (int i = 0; i < 4; i++) {
      double[] g = cohort.variants.get(10 * i);
      cohort.phenotype("Y" + i, _ -> cohort.sometimesMissing(0.1, cohort.random.nextGaussian()));
      cohort.phenotype("D" + i, sample -> cohort.isCase(g[sample] > 0 ? 1 : -1));
    }
    Reduction alone = new Reduction(cohort, folder);
    alone.format = new ExactRows();
    Reduction shared = new Reduction(cohort, folder);
    shared.format = alone.format;
    shared.reducers = 8;
    shared.sideBySide = true;

    alone.run();
    shared.run();

    for (String name : cohort.phenotypes) {
      assertThat(shared.text(name)).isEqualTo(alone.text(name));
      assertThat(shared.counts(name)).isEqualTo(alone.counts(name));
    }
  }

  /** The blocks are so short that each reducer has several, and they differ with its neighbours. */
  @Test
  void blocksThatAreCutToSharePassesGiveTheSameRows(@TempDir Path folder) throws IOException {
    Cohort cohort = new Cohort(3000, 1);
    cohort.batches(1000, 3000);
    cohort.covariate("AGE", _ -> cohort.random.nextGaussian());
    for (int disease = 0; disease < 3; disease++) {
      cohort.phenotype("CASE" + disease, _ -> cohort.isCase(-2));
    }
    for (int variant = 0; variant < 1600; variant++) {
      double frequency = cohort.logUniform(0.002, 0.4);
      cohort.variant(_ -> cohort.sometimesMissing(0.02, cohort.call(frequency)));
    }
    Reduction alone = new Reduction(cohort, folder).run();
    Reduction shared = new Reduction(cohort, folder);
    shared.memory = 2 << 20;
    shared.slots = 8;
    shared.reducers = 8;
    shared.sideBySide = true;
    shared.run();

    for (String name : cohort.phenotypes) {
      assertThat(shared.rows(name)).isEqualTo(alone.rows(name));
    }
  }

  @Test
  void sharesCoverEachPhenotypeOnceAndFillTheCoresEvenly() {
    assertThat(Share.of(7, 800, 8))
        .map(share -> share.to() - share.from())
        .containsExactly(4, 3, 160, 128, 128, 128, 128, 128);
    for (int cores = 1; cores <= 9; cores++) {
      for (int groups = 0; groups < 60; groups++) {
        for (int diseases = 0; diseases < 1500; diseases += 37) {
          int[] reached = new int[2];
          for (Share share : Share.of(groups, diseases, cores)) {
            int kind = share.linear() ? 0 : 1;
            assertTrue(share.from() == reached[kind] && share.to() > share.from());
            reached[kind] = share.to();
          }
          assertThat(reached).containsExactly(groups, diseases);
        }
      }
    }
  }

  @Test
  void aPhenotypeInAnyShareHasTheRowsThatItHasAlone(@TempDir Path folder) throws IOException {
    Cohort cohort = new Cohort(400, 1);
    cohort.batches(3, 100, 400);
    for (int i = 0; i < 260; i++) {
      cohort.phenotype("Y" + i, _ -> cohort.sometimesMissing(0.1, cohort.random.nextGaussian()));
    }
    for (int i = 0; i < 140; i++) {
      cohort.phenotype("D" + i, _ -> cohort.random.nextInt(3) == 0 ? 2 : 1);
    }
    IntStream.range(0, 12).forEach(_ -> cohort.variant(_ -> cohort.call(0.2)));
    Reduction all = new Reduction(cohort, folder);
    all.reducers = 2;
    all.run();

    for (String name : List.of("Y0", "Y127", "Y128", "Y259", "D0", "D63", "D64", "D139")) {
      Reduction alone = new Reduction(cohort, folder);
      alone.phenotypes = List.of(name);
      assertThat(all.text(name)).isEqualTo(alone.run().text(name));
    }
    assertThat(cohort.phenotypes).allMatch(name -> all.rows(name).size() == 12);
  }
}

package roost.shuffle.kept;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.folders.SpaceLedger;
import roost.folders.WorkerFolder;
import roost.shuffle.files.Disks;
import roost.shuffle.files.ShuffleFolder;
import roost.shuffle.home.HomeMemory;
import roost.shuffle.source.Outputs;
import roost.wire.KeptAnswers;
import roost.wire.proto.FindKept;
import roost.wire.proto.FoundKept;
import roost.wire.proto.KeptAnswer;
import roost.wire.proto.KeptLayout;
import roost.wire.proto.KeptQuestion;
import roost.wire.proto.SavedShuffle;

/**
 * A worker's kept shuffles: loads them, lends them to jobs, saves them and evicts them.
 * Thread-safe.
 */
public final class KeptShuffles {
  private static final Comparator<KeptShuffle> LEAST_RECENTLY_USED =
      Comparator.comparingLong(shuffle -> shuffle.usedMillis);
  private static final Logger LOG = LoggerFactory.getLogger(KeptShuffles.class);

  /** A shuffle or an output that no job has used for this long goes. */
  static final Duration LIFETIME = Duration.ofDays(14);

  private static final Duration LONGEST_UNSAVED_USE = Duration.ofHours(6);
  private static final int MOST_SHUFFLES = 64;
  private static final Duration PATIENCE_WITH_SAVING = Duration.ofSeconds(30);

  private final Disks disks;
  private final Outputs outputs;
  private final HomeMemory memory;
  private final long mostHeapBytes;
  private final Map<Long, KeptShuffle> shuffles = new ConcurrentHashMap<>();

  /** The names of folders that outlasted their removal. No sweep would take purged files out. */
  private final Set<String> remains = ConcurrentHashMap.newKeySet();

  private final ExecutorService saver =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().daemon().name("shuffle-saver").factory());

  /**
   * Removes whatever it can't load: all of it can be made again.
   *
   * @param mostHeapBytes for the lists of all shuffles' cells, outputs and runs
   */
  public KeptShuffles(Disks disks, Outputs outputs, HomeMemory memory, long mostHeapBytes)
      throws IOException {
    this.mostHeapBytes = mostHeapBytes;
    this.disks = disks;
    this.outputs = outputs;
    this.memory = memory;
    Set<String> names = new TreeSet<>();
    for (Path disk : disks.roots()) {
      try (Stream<Path> folders = Files.list(Files.createDirectories(WorkerFolder.kept(disk)))) {
        folders.forEach(folder -> names.add(folder.getFileName().toString()));
      } catch (IOException | UncheckedIOException e) {
        LOG.warn("Cannot list what is kept on {}: {}", disk, e.toString());
      }
    }
    for (String name : names) {
      try {
        load(name);
      } catch (IOException e) {
        LOG.warn("Cannot remove all of kept/{}: {}", name, e.toString());
        remains.add(name);
      }
    }
    disks.ledger().open(SpaceLedger.Kind.KEPT, disk -> bytesOn(disk, unused()), this::giveWay);
    disks
        .ledger()
        .open(
            SpaceLedger.Kind.KEPT_IN_USE,
            disk -> bytesOn(disk, inUse()),
            _ -> shed(KeptShuffle::shedOutput) || shed(KeptShuffle::shedLot));
  }

  private void load(String name) throws IOException {
    ShuffleFolder folder = folderOf(name);
    try {
      SavedShuffle saved = StateFile.read(folder);
      if (!name.equals(nameOf(saved.getLayout()))) {
        throw new IOException("Its state is another shuffle's");
      }
      shuffles.put(
          saved.getLayout().getId(),
          KeptShuffle.load(saved, folder, outputs, memory, mostHeapBytes / 2));
    } catch (IOException e) {
      LOG.info("Removing kept/{}: {}", name, e.toString());
      folder.delete();
    }
  }

  private static String nameOf(KeptLayout layout) {
    return HexFormat.of().toHexDigits(layout.getId());
  }

  private ShuffleFolder folderOf(String name) {
    return disks.folder(disk -> WorkerFolder.kept(disk).resolve(name));
  }

  List<KeptShuffle> all() {
    return List.copyOf(shuffles.values());
  }

  /** Does no I/O. The shuffle stays until it is {@link #release released}. */
  public synchronized KeptShuffle acquire(String form, KeptLayout layout) {
    KeptShuffle shuffle =
        shuffles.computeIfAbsent(
            layout.getId(),
            _ ->
                new KeptShuffle(
                    form, layout, folderOf(nameOf(layout)), outputs, memory, mostHeapBytes / 2));
    if (shuffle.jobs.incrementAndGet() == 1) {
      shuffle.inherit();
    }
    return shuffle;
  }

  /** Saves it in the background. The next job needn't wait for that. */
  public synchronized void release(KeptShuffle shuffle) {
    releaseUnchanged(shuffle);
    saveSoon(shuffle);
  }

  /** For a job that only read it. The time of that is saved only now and then. */
  public synchronized void releaseUnchanged(KeptShuffle shuffle) {
    shuffle.jobs.decrementAndGet();
    shuffle.usedMillis = System.currentTimeMillis();
  }

  synchronized void saveSoon(KeptShuffle shuffle) {
    shuffle.savedUseMillis = shuffle.usedMillis;
    if (!saver.isShutdown()) {
      saver.execute(() -> save(shuffle));
    }
  }

  /** One that can't be saved goes, since it would otherwise hold memory and stale files. */
  private void save(KeptShuffle shuffle) {
    try {
      shuffle.save();
    } catch (IOException | RuntimeException e) {
      // Removing a shuffle cuts its save short.
      if (all().contains(shuffle)) {
        LOG.warn("Cannot save kept shuffle {}: {}", nameOf(shuffle.layout), e.toString());
        evict(shuffle);
      }
    }
  }

  public KeptAnswer answer(KeptQuestion question) {
    KeptAnswer.Builder answer = KeptAnswer.newBuilder().setJob(question.getJob());
    all().stream()
        .filter(shuffle -> shuffle.form.equals(question.getForm()))
        .forEach(shuffle -> answer.addShuffles(shuffle.holding(question.getProbesList())));
    return question.getWithoutKeys() ? KeptAnswers.withoutKeys(answer.build()) : answer.build();
  }

  public FoundKept find(FindKept request, String self) {
    KeptShuffle shuffle = shuffles.get(request.getShuffle());
    return shuffle == null ? FoundKept.getDefaultInstance() : shuffle.find(request, self);
  }

  /** A map is about to adopt these. */
  public void adopted(Set<Long> ids) {
    all().forEach(shuffle -> shuffle.adopted(ids));
  }

  private static long bytesOn(Path disk, Stream<KeptShuffle> some) {
    return some.mapToLong(shuffle -> shuffle.folder().bytesOn(disk)).sum();
  }

  /** A hundredth is passed over, since a small state file always lies on the first disk. */
  private boolean giveWay(Path disk) {
    boolean evicted =
        evictOldest(
            unused().filter(each -> 100 * each.folder().bytesOn(disk) > each.folder().bytes()));
    if (evicted) {
      disks.settle();
    }
    return evicted;
  }

  private Stream<KeptShuffle> inUse() {
    return all().stream().filter(shuffle -> shuffle.jobs.get() > 0);
  }

  private Stream<KeptShuffle> unused() {
    return all().stream().filter(shuffle -> shuffle.jobs.get() == 0);
  }

  /** Removes those that are empty, too old or too many, or whose memory is needed. */
  void trim() {
    List.copyOf(remains).forEach(this::removeAgain);
    unused()
        .filter(
            shuffle -> shuffle.usedMillis - shuffle.savedUseMillis > LONGEST_UNSAVED_USE.toMillis())
        .forEach(this::saveSoon);
    long oldest = System.currentTimeMillis() - LIFETIME.toMillis();
    unused()
        .filter(shuffle -> shuffle.usedMillis < oldest || shuffle.isEmpty())
        .forEach(this::evict);
    unused()
        .sorted(Comparator.comparingLong(shuffle -> shuffle.folder().bytes()))
        .limit(Math.max(0, shuffles.size() - MOST_SHUFFLES))
        .forEach(this::evict);
    boolean evicted = true;
    while (evicted && weigh() > mostHeapBytes) {
      evicted = evictOldest(unused());
    }
    // A job's own output needs room too, and doesn't ask for it.
    boolean shed = inUse().findAny().isPresent();
    while (shed && disks.ledger().evictableBytes() == 0 && disks.allLack(0)) {
      shed = shed(KeptShuffle::shedOutput);
    }
  }

  /** A shuffle that has since been made in that folder goes too. */
  private void removeAgain(String name) {
    if (all().stream().filter(each -> nameOf(each.layout).equals(name)).allMatch(this::evict)) {
      remains.remove(name);
      try {
        folderOf(name).delete();
      } catch (IOException e) {
        remains.add(name);
        LOG.debug("Still cannot remove kept/{}: {}", name, e.toString());
      }
    }
  }

  private long weigh() {
    return all().stream().mapToLong(KeptShuffle::weigh).sum();
  }

  /** Has a shuffle that is in use give up something that its jobs can make again. */
  private boolean shed(Predicate<KeptShuffle> giveUp) {
    return inUse().anyMatch(giveUp);
  }

  private boolean evictOldest(Stream<KeptShuffle> some) {
    return some.min(LEAST_RECENTLY_USED).map(this::evict).orElse(false);
  }

  /** Returns false if a job uses it. */
  private boolean evict(KeptShuffle shuffle) {
    synchronized (this) {
      if (shuffle.jobs.get() > 0 || !shuffles.remove(shuffle.layout.getId(), shuffle)) {
        return false;
      }
    }
    try {
      shuffle.delete();
    } catch (IOException e) {
      LOG.warn("Cannot remove kept shuffle {}: {}", nameOf(shuffle.layout), e.toString());
      remains.add(nameOf(shuffle.layout));
    }
    return true;
  }

  /** Lets saves that have begun end, so that a stop straight after a job loses nothing. */
  public void close() {
    synchronized (this) {
      saver.shutdown();
    }
    try {
      var _ = saver.awaitTermination(PATIENCE_WITH_SAVING.toSeconds(), TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}

import module java.base;

import roost.client.ClientConfig;
import roost.client.RoostClient;

/**
 * Threads that each write one small file after another, or read them.
 *
 * <p>{@code CONF write|read FOLDER THREADS CLIENTS SECONDS} prints "started", and at the end the
 * rate and the latencies. The threads share CLIENTS clients, which share nothing. A read checks
 * every byte, and a write lists the folder to check that all acknowledged files are there.
 */
final class Closes {
  private static final int FILE_BYTES = 4096;
  private static final Duration WARM_UP = Duration.ofSeconds(2);

  private interface Call {
    void run(RoostClient client, int thread) throws IOException;
  }

  public static void main(String[] args) throws Exception {
    ClientConfig config = ClientConfig.load(Path.of(args[0]));
    String folder = args[2];
    int threads = Integer.parseInt(args[3]);
    List<RoostClient> clients =
        Stream.generate(() -> RoostClient.connect(config, null))
            .limit(Integer.parseInt(args[4]))
            .toList();
    Duration time = Duration.ofSeconds(Integer.parseInt(args[5]));
    boolean writing = args[1].equals("write");
    Set<String> written = ConcurrentHashMap.newKeySet();
    List<String> stored = writing ? List.of() : list(clients.getFirst(), folder);
    AtomicLong names = new AtomicLong();
    Call call =
        writing
            ? (client, thread) ->
                written.add(write(client, folder + "/" + thread + "/" + names.incrementAndGet()))
            : (client, _) ->
                read(client, stored.get(ThreadLocalRandom.current().nextInt(stored.size())));

    run(clients, threads, WARM_UP, call);
    IO.println("started");
    long start = System.nanoTime();
    long[] nanos = run(clients, threads, time, call);
    double seconds = (System.nanoTime() - start) / 1e9;
    if (writing && !written.equals(new HashSet<>(list(clients.getFirst(), folder)))) {
      throw new AssertionError("The files listed are not those that were closed");
    }
    IO.println(
        "%.0f/s, p50 %.1f ms, p99 %.1f ms, worst %.0f ms"
            .formatted(
                nanos.length / seconds,
                nanos[nanos.length / 2] / 1e6,
                nanos[nanos.length * 99 / 100] / 1e6,
                nanos[nanos.length - 1] / 1e6));
    System.exit(0);
  }

  /** Returns how long each call took, sorted. */
  private static long[] run(List<RoostClient> clients, int threads, Duration time, Call call)
      throws Exception {
    long end = System.nanoTime() + time.toNanos();
    List<Callable<LongStream>> loops = new ArrayList<>();
    for (int i = 0; i < threads; i++) {
      RoostClient client = clients.get(i % clients.size());
      int thread = i;
      loops.add(
          () -> {
            LongStream.Builder nanos = LongStream.builder();
            for (long start = System.nanoTime(); start < end; start = System.nanoTime()) {
              call.run(client, thread);
              nanos.add(System.nanoTime() - start);
            }
            return nanos.build();
          });
    }
    try (ExecutorService pool = Executors.newCachedThreadPool()) {
      LongStream.Builder all = LongStream.builder();
      for (Future<LongStream> loop : pool.invokeAll(loops)) {
        loop.get().forEach(all);
      }
      return all.build().sorted().toArray();
    }
  }

  private static String write(RoostClient client, String path) throws IOException {
    try (OutputStream out = client.create(path)) {
      out.write(content(path));
    }
    return path;
  }

  private static void read(RoostClient client, String path) throws IOException {
    try (InputStream in = client.open(path)) {
      if (!Arrays.equals(in.readAllBytes(), content(path))) {
        throw new AssertionError(path + " has the wrong bytes");
      }
    }
  }

  private static byte[] content(String path) {
    byte[] content = new byte[FILE_BYTES];
    new SplittableRandom(path.hashCode()).nextBytes(content);
    return content;
  }

  private static List<String> list(RoostClient client, String folder) throws IOException {
    List<String> paths = new ArrayList<>();
    try (var listing = client.list(folder, true)) {
      for (var entry = listing.next(); entry != null; entry = listing.next()) {
        if (!entry.folder()) {
          paths.add(entry.path());
        }
      }
    }
    return paths;
  }
}

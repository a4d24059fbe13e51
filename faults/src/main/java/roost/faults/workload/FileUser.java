package roost.faults.workload;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;

/**
 * A client that writes, reads, lists, moves and removes.
 *
 * <p>All such clients contend for a few names in a few areas, of which the first is the most
 * popular. They move on to new areas now and then, and only read the old ones. That leaves files to
 * outlive many faults, and keeps the uncertain operations of one area few enough to check.
 */
final class FileUser {
  static final List<String> FILES = List.of("/a", "/b", "/d/x", "/d/y", "/e/x", "/e/y");
  private static final List<String> FOLDERS = List.of("/d", "/e");
  private static final int AREAS = 6;
  private static final Duration GENERATION = Duration.ofSeconds(15);
  private static final int LARGEST_FILE = 1 << 20;

  private final Session session;
  private final Random random;
  private final long started;

  FileUser(Session session, Random random, long started) {
    this.session = session;
    this.random = random;
    this.started = started;
  }

  void step() throws InterruptedException {
    int generation = generation();
    String area = area(generation);
    int draw = random.nextInt(100);
    if (draw < 30) {
      write(area + pick(FILES));
    } else if (draw < 50) {
      session.read(area + pick(FILES));
    } else if (draw < 65) {
      session.read(area(random.nextInt(generation + 1)) + pick(FILES));
    } else if (draw < 77) {
      session.list(area);
    } else if (draw < 89) {
      move(area, random.nextInt(3) == 0 ? FOLDERS : FILES, session::move);
    } else {
      session.remove(area + pick(random.nextInt(4) == 0 ? FOLDERS : FILES));
    }
    Thread.sleep(random.nextInt(40));
  }

  void step(S3Session s3) throws InterruptedException {
    String path = area(generation()) + pick(FILES);
    switch (random.nextInt(4)) {
      case 0 -> s3.put(path, bytes(size()));
      case 1 -> s3.upload(path, bytes(size()));
      default -> s3.read(path);
    }
    Thread.sleep(random.nextInt(40));
  }

  /** It renames only files, since Hadoop would move a folder into one that has the name. */
  void step(HadoopSession hadoop) throws InterruptedException {
    String area = area(generation());
    switch (random.nextInt(3)) {
      case 0 -> hadoop.write(area + pick(FILES), bytes(size()));
      case 1 -> move(area, FILES, hadoop::rename);
      default -> hadoop.read(area + pick(FILES));
    }
    Thread.sleep(random.nextInt(40));
  }

  private void move(String area, List<String> names, BiConsumer<String, String> mover) {
    int from = random.nextInt(names.size());
    int to = (from + random.nextInt(1, names.size())) % names.size();
    mover.accept(area + names.get(from), area + names.get(to));
  }

  private void write(String path) {
    boolean close = random.nextInt(10) > 0;
    if (random.nextInt(300) == 0) {
      session.put(path, bytes(LARGEST_FILE), random.nextBoolean());
    } else {
      session.write(path, bytes(size()), close);
    }
  }

  /** Mostly small, with some at the edges of frames and some of several blocks. */
  private int size() {
    return switch (random.nextInt(20)) {
      case 0 -> 0;
      case 1 -> (1 << random.nextInt(16, 19)) + random.nextInt(-1, 2);
      case 2 -> random.nextInt(LARGEST_FILE);
      default -> random.nextInt(16, 1 << random.nextInt(6, 18));
    };
  }

  private byte[] bytes(int size) {
    byte[] bytes = new byte[size];
    random.nextBytes(bytes);
    return bytes;
  }

  private int generation() {
    return (int) ((System.nanoTime() - started) / GENERATION.toNanos());
  }

  private String area(int generation) {
    return "/files-" + generation + "-" + (int) (AREAS * Math.pow(random.nextDouble(), 2.5));
  }

  private String pick(List<String> names) {
    return names.get(random.nextInt(names.size()));
  }
}

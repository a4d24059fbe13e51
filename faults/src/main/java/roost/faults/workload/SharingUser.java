package roost.faults.workload;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import roost.client.Access;
import roost.client.ClientConfig;
import roost.client.RoostClient;
import roost.faults.history.History;
import roost.faults.history.Op;
import roost.faults.history.Op.Kind;
import roost.faults.history.Op.Outcome;
import roost.faults.history.Result;
import roost.wire.RoostException;
import roost.wire.access.Credential;
import roost.wire.proto.ErrorCode;

/**
 * Clients that change one folder, freeze it, and share it with a guest, who reads it and its
 * snapshots meanwhile. In the end she is withdrawn.
 */
final class SharingUser {
  private static final String LABEL = "/shared-";
  private static final AtomicInteger NUMBERS = new AtomicInteger();
  private static final int CLIENTS = 3;
  private static final int CALLS = 100;

  private static final String SOURCE = "/source";
  private static final List<String> SNAPSHOTS = List.of(Op.FROZEN + "/1", Op.FROZEN + "/2");
  private static final List<String> FOLDERS =
      Stream.concat(Stream.of(SOURCE), SNAPSHOTS.stream()).toList();

  /** No purge names this file, so the checker needs no model of the trash. */
  private static final String TRASHED = "/z";

  private static final List<String> FILES = List.of("/x", "/y", TRASHED);

  private final Session owner;
  private final Session guest;
  private final String name;
  private final String area;
  private final Access access;
  private final Random random;

  private SharingUser(Session owner, RoostClient guest, String name, Random random) {
    this.owner = owner;
    this.guest = new Session(guest, owner.cli(), owner.history(), owner.base());
    this.name = name;
    this.random = random;
    area = LABEL + name;
    access = owner.client().access();
  }

  /** Goes through all that with a new folder and a new guest. */
  static void step(Session owner, ClientConfig config, Random random) throws InterruptedException {
    String name = "guest" + NUMBERS.incrementAndGet();
    Credential hers = config.credential().issue("analyst:" + name).orElseThrow();
    try (RoostClient guest = RoostClient.connect(config.with(hers), null)) {
      new SharingUser(owner, guest, name, random).run();
    }
  }

  static boolean isShared(String area) {
    return area.startsWith(LABEL);
  }

  static void look(Session session, String area) {
    session.list(area);
    everyFile(area).forEach(session::read);
  }

  private static Stream<String> everyFile(String area) {
    return FOLDERS.stream().flatMap(folder -> FILES.stream().map(file -> area + folder + file));
  }

  private void run() throws InterruptedException {
    if (!History.attempt(this::makeFolders).succeeded()) {
      return;
    }
    List<Thread> clients =
        Stream.generate(() -> Thread.ofPlatform().daemon().start(this::makeCalls))
            .limit(CLIENTS)
            .toList();
    for (Thread client : clients) {
      client.join();
    }
    grant();
    owner.change(Kind.WITHDRAW, area, name, () -> access.withdraw(name));
    everyFile(area).forEach(this::readAsGuest);
  }

  /** She may always read where the snapshots lie, so her right to their source decides. */
  private Result makeFolders() throws IOException {
    for (String folder : List.of(SOURCE, Op.FROZEN)) {
      Result made = write(folder + "/readme");
      if (!made.succeeded()) {
        return made;
      }
    }
    access.share(absolute(Op.FROZEN), List.of(name), List.of());
    return Result.OK;
  }

  private void makeCalls() {
    for (int i = 0; i < CALLS; i++) {
      call();
      LockSupport.parkNanos(Duration.ofMillis(random.nextInt(60)).toNanos());
    }
  }

  private void call() {
    int drawn = random.nextInt(FILES.size());
    String file = FILES.get(drawn);
    String next = FILES.get((drawn + 1) % FILES.size());
    String folder = FOLDERS.get(random.nextInt(FOLDERS.size()));
    String snapshot = SNAPSHOTS.get(random.nextInt(SNAPSHOTS.size()));
    switch (random.nextInt(16)) {
      case 0, 1, 2 -> write(SOURCE + file);
      case 3, 4 -> remove(SOURCE + file);
      case 5 -> owner.move(area + SOURCE + file, area + SOURCE + next);
      case 6 -> freeze(snapshot);
      case 7 -> owner.remove(area + snapshot);
      case 8 -> grant();
      case 9 -> revoke();
      case 10 -> owner.list(area + folder);
      case 11 -> owner.read(area + folder + file);
      default -> readAsGuest(area + folder + file);
    }
  }

  /** No two files are equal, so their contents tell them apart in snapshots. */
  private Result write(String file) {
    byte[] bytes = new byte[random.nextInt(16, 50_000)];
    random.nextBytes(bytes);
    return owner.write(area + file, bytes, true);
  }

  private void remove(String file) {
    if (file.endsWith(TRASHED)) {
      owner.change(Kind.TRASH, area + file, "", () -> owner.client().remove(absolute(file), false));
    } else {
      owner.remove(area + file);
    }
  }

  private void freeze(String snapshot) {
    owner.change(
        Kind.SNAPSHOT,
        area + SOURCE,
        area + snapshot,
        () -> owner.client().snapshots().take(absolute(SOURCE), absolute(snapshot)));
  }

  private void grant() {
    owner.change(
        Kind.GRANT, area, name, () -> access.share(absolute(SOURCE), List.of(name), List.of()));
  }

  private void revoke() {
    owner.change(Kind.REVOKE, area, name, () -> access.revoke(absolute(SOURCE), List.of(name)));
  }

  private void readAsGuest(String path) {
    History.Action read =
        () -> {
          try {
            return Result.ok(Content.of(guest.bytes(guest.base() + path)));
          } catch (RoostException e) {
            return e.code() == ErrorCode.DENIED
                ? Result.of(Outcome.DENIED, e.toString())
                : Result.of(e);
          }
        };
    guest.history().record(Kind.GUEST_READ, path, "", read);
  }

  private String absolute(String path) {
    return owner.base() + area + path;
  }
}

package roost.stream;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A command's process and all that it started, orphans included: those in its session, and those
 * that left it but have its mark. That is a random limit on file locks, which the leader's script
 * sets. Linux ignores this limit, every process inherits it, and a dead one still shows it.
 */
public final class ProcessFamily {
  private static final int PARENT_FIELD = 1;
  private static final int GROUP_FIELD = 2;
  private static final int SESSION_FIELD = 3;
  private static final int FLAGS_FIELD = 6;
  private static final int PF_EXITING = 4;

  /** A process's time as user and in the kernel, and that of the children it has waited for. */
  private static final int FIRST_TIME_FIELD = 11;

  private static final int TIME_FIELDS = 4;

  private final String mark = "" + ThreadLocalRandom.current().nextLong(1L << 61, 1L << 62);
  private final Set<String> examined;
  private final Process leader;

  /**
   * Starts the command.
   *
   * @param examined processes that are not of it, which it skips and brings up to date: looking
   *     into every process of a busy machine costs more than a short command does
   */
  public ProcessFamily(ProcessBuilder builder, Set<String> examined) throws IOException {
    this.examined = examined;
    builder.environment().put("roost_mark", mark);
    leader = builder.start();
  }

  public Process leader() {
    return leader;
  }

  /** Whether all stages have succeeded, which the leader shows by closing its stdout. */
  boolean stagesHaveEnded() {
    return !Files.isSymbolicLink(leadersDescriptor(1));
  }

  /** Tells a leader that has closed its outputs to exit with 0. */
  void dismissLeader() {
    try {
      if (leader.isAlive()) {
        // Two lines, since a `read` that is just timing out may drop one.
        Files.writeString(leadersDescriptor(0), "\n\n", StandardOpenOption.WRITE);
      }
    } catch (IOException _) {
      kill(); // If it is exiting because a stage failed, it keeps that status.
    }
  }

  private Path leadersDescriptor(int number) {
    return Path.of("/proc/" + leader.pid() + "/fd/" + number);
  }

  /** The processes beside the leader, each with the name of its program. */
  public synchronized Map<ProcessHandle, String> leftovers() {
    Map<ProcessHandle, String> programs = new HashMap<>();
    for (Map.Entry<String, Status> member : members().entrySet()) {
      if (!member.getValue().hasEnded()) {
        ProcessHandle.of(Long.parseLong(member.getKey()))
            .ifPresent(left -> programs.put(left, member.getValue().program));
      }
    }
    programs.remove(leader.toHandle());
    return programs;
  }

  /** The orphans that have become this process's children, dead or alive, with their programs. */
  public synchronized Map<Long, String> adopted() {
    String self = Long.toString(ProcessHandle.current().pid());
    Map<Long, String> programs = new HashMap<>();
    members()
        .forEach(
            (pid, status) -> {
              if (status.field(PARENT_FIELD).equals(self)) {
                programs.put(Long.parseLong(pid), status.program);
              }
            });
    programs.remove(leader.pid());
    return programs;
  }

  /** Whether the leader has a child with a process group of its own. */
  public synchronized boolean leaderRunsAJob() {
    String own = Long.toString(leader.pid());
    return members().values().stream()
        .anyMatch(
            status ->
                status.field(PARENT_FIELD).equals(own) && !status.field(GROUP_FIELD).equals(own));
  }

  /** Whether it is dead or dying. A large process takes long to die, and shows no signal then. */
  public static boolean isExiting(long pid) {
    String flags = Status.of(Long.toString(pid)).field(FLAGS_FIELD);
    return flags.isEmpty() || (Long.parseLong(flags) & PF_EXITING) != 0;
  }

  /** A killed heartbeat loop leaves its {@code sleep}, which may hold pipes but never writes. */
  public static boolean onlySleep(Map<ProcessHandle, String> programs) {
    return programs.values().stream().allMatch("sleep"::equals);
  }

  /** Whether one was stopped by a signal, or waits for a device. */
  public synchronized boolean isHeldUp() {
    return members().values().stream().anyMatch(status -> "TD".contains(status.state()));
  }

  /** A number that changes whenever they have used the CPU. */
  public synchronized long cpuTicks() {
    return members().values().stream()
        .flatMap(status -> status.fields.stream().skip(FIRST_TIME_FIELD).limit(TIME_FIELDS))
        .mapToLong(Long::parseLong)
        .sum();
  }

  /** A process that ends before it is examined may have started another, so this looks again. */
  private Map<String, Status> members() {
    Map<String, Status> members = new HashMap<>();
    for (boolean missed = true; missed; ) {
      missed = false;
      Set<String> present = processIds();
      examined.retainAll(present);
      for (String pid : present) {
        if (examined.contains(pid) || members.containsKey(pid)) {
          continue;
        }
        if (isMember(pid)) {
          Status status = Status.of(pid);
          members.put(pid, status);
          missed |= status.hasEnded();
        } else {
          examined.add(pid);
          missed |= Status.of(pid).hasEnded();
        }
      }
    }
    return members;
  }

  /** Kills them all, and goes on until none has had the time to start another. */
  public synchronized void kill() {
    if (leader.isAlive()) {
      var descendants = leader.descendants().toList();
      leader.toHandle().destroyForcibly();
      descendants.forEach(ProcessHandle::destroyForcibly);
    }
    Set<String> killed = new HashSet<>();
    for (boolean found = true; found; ) {
      found = false;
      Set<String> present = processIds();
      examined.retainAll(present);
      for (String pid : present) {
        if (examined.contains(pid) || killed.contains(pid)) {
          continue;
        }
        if (!isMember(pid)) {
          examined.add(pid);
        } else {
          killed.add(pid);
          ProcessHandle.of(Long.parseLong(pid)).ifPresent(ProcessHandle::destroyForcibly);
          found = true;
        }
      }
    }
  }

  private boolean isMember(String pid) {
    try {
      return Status.of(pid).field(SESSION_FIELD).equals("" + leader.pid())
          || Files.readString(Path.of("/proc", pid, "limits")).contains(mark);
    } catch (IOException e) {
      return false; // It is gone.
    }
  }

  /**
   * @param fields those after the program's name, or none if the process is gone
   */
  private record Status(String program, List<String> fields) {
    static Status of(String pid) {
      try (InputStream in = new FileInputStream("/proc/" + pid + "/stat")) {
        String stat = new String(in.readNBytes(512), ISO_8859_1);
        int end = stat.lastIndexOf(')');
        return new Status(
            stat.substring(stat.indexOf('(') + 1, Math.max(0, end)),
            List.of(stat.substring(end + 1).strip().split(" ", -1)));
      } catch (IOException e) {
        return new Status("", List.of());
      }
    }

    String state() {
      return fields.isEmpty() ? "X" : fields.getFirst();
    }

    String field(int number) {
      return fields.size() > number ? fields.get(number) : "";
    }

    boolean hasEnded() {
      return "XZ".contains(state());
    }
  }

  public static Set<String> processIds() {
    String[] names = new File("/proc").list((_, name) -> Character.isDigit(name.charAt(0)));
    return new HashSet<>(Arrays.asList(Objects.requireNonNull(names, "/proc is not mounted")));
  }
}

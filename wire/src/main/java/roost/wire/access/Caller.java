package roost.wire.access;

import java.util.Optional;

/** Who has proved to be at the other end of a connection. */
public record Caller(Role role, String identity) {
  /** For whom it acts, as files' owners are called. A task acts for its job's owner. */
  public String owner() {
    return task().map(TaskIdentity::owner).orElseGet(() -> Credential.ownerName(identity));
  }

  public Optional<TaskIdentity> task() {
    return TaskIdentity.parse(identity);
  }

  /** Whether a worker serves it only the bytes for which it has {@link Tickets}. */
  public boolean needsTickets() {
    return !role.covers(Role.ADMIN) && !task().map(TaskIdentity::trusted).orElse(false);
  }
}

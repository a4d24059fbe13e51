package roost.wire.access;

import java.util.Optional;

/** Who has proved to be at the other end of a connection. */
public record Caller(Role role, String identity) {
  public Optional<TaskIdentity> task() {
    return TaskIdentity.parse(identity);
  }
}

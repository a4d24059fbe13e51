package roost.wire.access;

import java.util.Locale;

/** What a caller has proved to be, and the least that a method asks for. */
public enum Role {
  /** A runner's process, apart from its jobs. It can only open its session with its worker. */
  STANDBY,
  /** A running job's code, which reads files and creates them for that job. */
  TASK,
  /** A task that calls the worker which started it. */
  RUNNER,
  /** Uses files and jobs. */
  ANALYST,
  /** Also changes the cluster, and issues analysts' credentials. */
  ADMIN,
  /** Holds the cluster's secret. */
  NODE;

  public boolean covers(Role needed) {
    return switch (needed) {
      case STANDBY -> this == STANDBY || this == NODE;
      case TASK -> this != STANDBY;
      case RUNNER -> this == RUNNER || this == NODE;
      case ANALYST -> this == ANALYST || this == ADMIN || this == NODE;
      case ADMIN -> this == ADMIN || this == NODE;
      case NODE -> this == NODE;
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}

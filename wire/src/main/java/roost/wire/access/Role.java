package roost.wire.access;

import java.util.Locale;

/** What a caller has proved to be, and the least that a method asks for. */
public enum Role {
  /** A job's code, which reads and creates files. */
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
      case TASK -> true;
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

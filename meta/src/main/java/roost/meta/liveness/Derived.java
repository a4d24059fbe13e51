package roost.meta.liveness;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A value that takes a look at every worker, and is asked for by each of them. It is computed once
 * for each {@link Roster#version}. Not thread-safe.
 */
public final class Derived<T> {
  private final Roster roster;
  private final Supplier<T> compute;
  private @Nullable T value;
  private long version;

  public Derived(Roster roster, Supplier<T> compute) {
    this.roster = roster;
    this.compute = compute;
  }

  public T get() {
    long latest = roster.version();
    if (value == null || version != latest) {
      value = compute.get();
      version = latest;
    }
    return value;
  }
}

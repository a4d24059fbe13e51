package roost.scan.rows;

import java.lang.ref.SoftReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A tool whose arrays give way between its uses when the heap is short. Not thread-safe. */
final class Spare<T> {
  private final Supplier<T> maker;
  private SoftReference<@Nullable T> kept = new SoftReference<>(null);

  Spare(Supplier<T> maker) {
    this.maker = maker;
  }

  void use(Consumer<T> work) {
    T old = kept.get();
    T tool = old == null ? maker.get() : old;
    kept.clear(); // One that is stopped halfway may hold anything.
    work.accept(tool);
    kept = new SoftReference<>(tool);
  }
}

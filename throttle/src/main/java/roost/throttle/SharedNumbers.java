package roost.throttle;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Atomic numbers in memory that processes share, by their byte offsets. */
final class SharedNumbers {
  private static final VarHandle SLOT =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private final ByteBuffer memory;

  SharedNumbers(ByteBuffer memory) {
    this.memory = memory;
  }

  long get(int slot) {
    return (long) SLOT.getVolatile(memory, slot);
  }

  /** A time, which is set back to the present if it lies further ahead than any should. */
  long getTime(int slot, long now, long mostNanosAhead) {
    long time = get(slot);
    return time > now + mostNanosAhead && compareAndSet(slot, time, now) ? now : time;
  }

  void set(int slot, long value) {
    SLOT.setVolatile(memory, slot, value);
  }

  void clear() {
    for (int slot = 0; slot < memory.capacity(); slot += Long.BYTES) {
      set(slot, 0);
    }
  }

  long getAndSet(int slot, long value) {
    return (long) SLOT.getAndSet(memory, slot, value);
  }

  boolean compareAndSet(int slot, long expected, long value) {
    return SLOT.compareAndSet(memory, slot, expected, value);
  }

  /** Returns the sum. */
  long add(int slot, long amount) {
    return (long) SLOT.getAndAdd(memory, slot, amount) + amount;
  }

  double getDouble(int slot) {
    return Double.longBitsToDouble(get(slot));
  }

  void setDouble(int slot, double value) {
    set(slot, Double.doubleToLongBits(value));
  }

  /** Moves a time on by {@code nanos}, from {@code notBefore} if it lies earlier. Returns it. */
  long advance(int slot, long notBefore, long nanos, long notAfter) {
    while (true) {
      long old = get(slot);
      long next = Math.max(old, Math.min(Math.max(old, notBefore) + nanos, notAfter));
      if (compareAndSet(slot, old, next)) {
        return next;
      }
    }
  }
}

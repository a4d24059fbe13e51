package roost.api;

import java.nio.ByteBuffer;
import java.util.function.Function;

/** Turns keys or values into bytes and back. Keys sort by these bytes, unsigned. Thread-safe. */
public interface Codec<T> {
  /** As they are, without a copy. */
  Codec<Bytes> BYTES =
      new Codec<>() {
        @Override
        public Bytes encode(Bytes value) {
          return value;
        }

        @Override
        public Bytes decode(Bytes bytes) {
          return bytes;
        }

        @Override
        public Bytes text(Bytes value) {
          return value;
        }
      };

  /** As UTF-8. */
  Codec<String> STRING = of(Bytes::of, Bytes::toString);

  /** In eight bytes that sort as the numbers do. */
  Codec<Long> LONG =
      of(
          value -> Bytes.of(ByteBuffer.allocate(8).putLong(value ^ Long.MIN_VALUE).array()),
          bytes -> ByteBuffer.wrap(bytes.array()).getLong(bytes.offset()) ^ Long.MIN_VALUE);

  /** In eight bytes that sort as {@link Double#compare} does. */
  Codec<Double> DOUBLE =
      of(
          value -> LONG.encode(flipIfNegative(Double.doubleToLongBits(value))),
          bytes -> Double.longBitsToDouble(flipIfNegative(LONG.decode(bytes))));

  Bytes encode(T value);

  T decode(Bytes bytes);

  /** How a map-only job writes the value. */
  default Bytes text(T value) {
    return Bytes.of(value.toString());
  }

  static <T> Codec<T> of(Function<T, Bytes> encode, Function<Bytes, T> decode) {
    return new Codec<>() {
      @Override
      public Bytes encode(T value) {
        return encode.apply(value);
      }

      @Override
      public T decode(Bytes bytes) {
        return decode.apply(bytes);
      }
    };
  }

  private static long flipIfNegative(long bits) {
    return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
  }
}

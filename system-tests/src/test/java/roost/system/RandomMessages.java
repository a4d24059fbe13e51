package roost.system;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.List;
import java.util.Random;

/** Fills any message with awkward values. */
final class RandomMessages {
  /** None is an address, so no node is sent anywhere. */
  private static final List<String> TEXTS =
      List.of(
          "", "/", "/f", "/f/g", "/f/../g", "f", "..", "w1", "r1", "/\0", "/" + "n".repeat(2000));

  private static final List<Long> NUMBERS =
      List.of(
          0L,
          1L,
          2L,
          -1L,
          8L,
          65_544L,
          1L << 31,
          (1L << 31) - 1,
          1L << 32,
          (1L << 32) + 1,
          (2L << 32) + 1,
          1L << 40,
          Long.MAX_VALUE,
          Long.MIN_VALUE);

  /** Some messages can hold their own kind. */
  private static final int MOST_DEPTH = 8;

  private final Random random;
  private int depth;

  RandomMessages(long seed) {
    random = new Random(seed);
  }

  Message fill(Message.Builder message) {
    if (depth == MOST_DEPTH) {
      return message.build();
    }
    depth++;
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      for (int times = random.nextInt(3); times > 0; times--) {
        if (field.isRepeated()) {
          message.addRepeatedField(field, value(message, field));
        } else {
          message.setField(field, value(message, field));
        }
      }
    }
    depth--;
    return message.build();
  }

  private Object value(Message.Builder parent, FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case INT -> pick(NUMBERS).intValue();
      case LONG -> pick(NUMBERS);
      case FLOAT -> pick(NUMBERS).floatValue();
      case DOUBLE -> random.nextBoolean() ? Double.NaN : pick(NUMBERS).doubleValue();
      case BOOLEAN -> random.nextBoolean();
      case STRING -> pick(TEXTS);
      case BYTE_STRING -> ByteString.copyFromUtf8(pick(TEXTS));
      case ENUM -> pick(field.getEnumType().getValues());
      case MESSAGE -> fill(parent.newBuilderForField(field));
    };
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}

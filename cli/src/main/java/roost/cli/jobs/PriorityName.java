package roost.cli.jobs;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;
import roost.wire.proto.Priority;

/** Reads {@code --priority}. */
final class PriorityName implements ITypeConverter<Priority> {
  @Override
  public Priority convert(String name) {
    return switch (name) {
      case "high" -> Priority.HIGH;
      case "normal" -> Priority.NORMAL;
      case "low" -> Priority.LOW;
      default -> throw new TypeConversionException("give high, normal or low, not '" + name + "'");
    };
  }
}

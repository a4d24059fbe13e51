package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.wire.proto.Command;
import roost.wire.proto.VersionsProto;

/** A logged field without its {@code since_format} would stop the nodes of an earlier release. */
class LoggedFieldsTest {
  @ParameterizedTest
  @ValueSource(ints = {6, 7})
  void aReleasedFormatLogsJustTheFieldsThatItsReleaseKnew(int format) throws IOException {
    Set<String> fields = new TreeSet<>();
    collect(Command.getDescriptor(), format, fields);
    Path collectedThen = Path.of("src/test/resources/logged-fields-" + format + ".txt");
    assertThat(fields).containsExactlyInAnyOrderElementsOf(Files.readAllLines(collectedThen));
  }

  static void collect(Descriptor message, int format, Set<String> fields) {
    for (FieldDescriptor field : message.getFields()) {
      String line = message.getName() + " " + field.getNumber() + " " + field.getType();
      if (field.getType() == FieldDescriptor.Type.ENUM) {
        line +=
            " "
                + field.getEnumType().getValues().stream()
                    .filter(
                        value ->
                            value.getOptions().getExtension(VersionsProto.valueSinceFormat)
                                <= format)
                    .map(value -> value.getNumber())
                    .sorted()
                    .toList();
      }
      if (field.getOptions().getExtension(VersionsProto.sinceFormat) <= format
          && fields.add(line)
          && field.getType() == FieldDescriptor.Type.MESSAGE) {
        collect(field.getMessageType(), format, fields);
      }
    }
  }
}

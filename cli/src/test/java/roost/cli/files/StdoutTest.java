package roost.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonParser;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import org.junit.jupiter.api.Test;

class StdoutTest {
  private static final String NAME = "a\033[31m\n\u009b\u007f\"\\<\u00fc";

  private final ByteArrayOutputStream printed = new ByteArrayOutputStream();
  private final Stdout.Lines lines = new Stdout.Lines(Channels.newChannel(printed));

  @Test
  void textShowsControlCharactersAsEscapes() throws IOException {
    lines.text(NAME);
    assertThat(endLine()).isEqualTo("a\\x1b[31m\\x0a\\x9b\\x7f\"\\<\u00fc");
  }

  @Test
  void jsonIsExactAndHasNoControlCharacters() throws IOException {
    lines.jsonLine().value(NAME);
    String line = endLine();
    assertThat(line.chars()).noneMatch(Character::isISOControl);
    assertThat(JsonParser.parseString(line).getAsString()).isEqualTo(NAME);
  }

  private String endLine() throws IOException {
    lines.endLine();
    lines.flush();
    return printed.toString(UTF_8).stripTrailing();
  }
}

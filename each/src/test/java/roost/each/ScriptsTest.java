package roost.each;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScriptsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "bash -c",
        "env A=1 bash -c",
        "timeout 600 /bin/bash -c",
        "bash -Eeuc",
        "bash -c -e",
        "bash -ceo pipefail --",
        "bash -o pipefail -O extglob -c",
        "flock lock -c",
        "env -S",
        "python3 -c"
      })
  void aScriptIsFoundHoweverItsInterpreterIsCalled(String start) {
    assertThat(Scripts.in(words(start, "cat {} | wc -l"))).containsExactly("cat {} | wc -l");
  }

  @ParameterizedTest
  @ValueSource(strings = {"bash -c true bash", "bash tool.sh", "plot.py --title", "gzip -c {}"})
  void anArgumentIsNoScript(String start) {
    assertThat(Scripts.in(words(start, "About {}"))).noneMatch(RunNames::hasPlaceholder);
  }

  private static List<String> words(String start, String last) {
    List<String> words = new ArrayList<>(List.of(start.split(" ", -1)));
    words.add(last);
    return words;
  }
}

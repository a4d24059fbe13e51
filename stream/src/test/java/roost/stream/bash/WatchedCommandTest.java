package roost.stream.bash;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WatchedCommandTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "zcat \"$1\" | cut -f1 | sort; n=$(a | wc -l); paste <(a | b) f",
        "if a | grep -q x; then b | c; fi; a | b && c",
        "main() { for f in *; do a | b; done; }; main",
        "{ a | b; } | while read n; do echo $n; done"
      })
  void whatTheTrapsSeeIsLeftAsItIs(String command) {
    assertThat(WatchedCommand.of(command).text()).isEqualTo(command);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a | b & kill %1",
        "a | b & wait %a",
        "a | b & trap 'wait \"%1\"' EXIT",
        "a | b & grep -l kill f | xargs pkill",
        "a | b & pgrep -P $$ b",
        "a | b & ps --ppid $$",
        "a | ! b &",
        "a | b & echo $! | sed 's,^,kill ,' | sh",
        ". lib; a | b &",
        "alias a=b\na | b &",
        "d=$(pwd); eval \"$job\"; wait -n",
        "a | b & cat <<END\n"
      })
  void soIsWhatCouldNoticeACheck(String command) {
    assertThat(WatchedCommand.of(command).text()).isEqualTo(command);
  }
}

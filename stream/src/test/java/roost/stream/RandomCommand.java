package roost.stream;

import java.util.List;
import java.util.Random;

/**
 * Two commands from a grammar of shell forms: a sound one, and one with a failing pipeline in one
 * place. In a form, {@code @} stands for a list, and {@code %} for a number of its own.
 */
record RandomCommand(String sound, String failing) {
  private static final String PLACE = "\0";

  private static final List<String> SOUND =
      List.of(
          "seq 3 | tac",
          "cat <<H%\n$( (seq 2) | (tac) )\nH%\n:",
          "yes | head -1; echo $? ${PIPESTATUS[@]}",
          "yes | cat | head -1 && echo ${PIPESTATUS[@]}",
          "seq 3 | grep x || echo $? ${PIPESTATUS[@]}",
          "! seq 3 | grep -q x; echo $?",
          "! seq 3 | cat || echo $?",
          "if seq 3 | (exit 7); then :; else echo $?; fi",
          ": kept; yes | head -1; echo $_",
          "(exit 4) || echo $? | cat",
          "echo a >>effects | cat",
          "echo 'a | b' \"c | d\" e\\|f $'g\\'|h' ${u:-i|j} $((1|2)) | cat # k | l\n:",
          "cat <<E% | tac\na | b $(seq 2 | tac) $((1|4))\nE%\n:",
          "cat <<-'E%' |\n\ta | $(b\n\tE%\ntac",
          "tac <<E% | cat && echo more\n'\nE%\n:",
          "seq 2 | cat - /dev/fd/3 3<<E%\nlast\nE%\n:",
          "[[ b =~ ^(a|b)$ && b == @(a|b) ]] && echo match | cat",
          "case b in a|b) echo b | cat ;; esac",
          "declare -A m%; m%[a|b]=1; v=(a 'b|c' $(seq 2 | tac)); echo ${!m%[@]} ${v[@]}",
          "echo a >|clobbered%; echo b |& cat",
          "echo \"`echo \\\"a b\\\" | tr a c`\" `echo \\`seq 2 | tac\\``",
          "seq 2 \\\n | tac |\n cat",
          "{ time -p seq 2 | tac; } 2>/dev/null",
          "has%() { seq 3 | grep -q $1; }; if has% x; then echo yes; else echo no; fi",
          "has%() { seq 3 | grep -q $1; return; }; has% x || echo no",
          "if [ -z \"$(seq 3 | grep x)\" ]; then echo empty; fi",
          "e%() { yes | head -1; seq 2 | grep x || echo $?; }; export -f e%; bash -c e%",
          "seq 3 | tac >file% & wait $!; cat file%",
          "(echo out; echo err >&2) >file% |& cat & wait $!; cat file%",
          "seq 3 | while read n; do echo $n; done & wait $!",
          "in%() { cat | wc -c & wait $!; }; in% <<<input",
          "echo $(($(seq 3 | wc -l) | 4)); for ((k = $(yes | head -2 | wc -l); k; k--)); do echo; done",
          "seq 3 | { read n; tac; }",
          "seq 3 | time -p tac 2>/dev/null & wait $! || echo $?",
          "seq 3 | (exit 5) & wait $! || echo $?",
          "sleep 100 & jobs -r | grep -c 'sleep 100'; kill -KILL $!; wait $! || :",
          "(shopt -s lastpipe; for i in 1 2; do seq 2 | { read n; break; }; done; echo $i $n)");

  private static final List<String> FAILING =
      List.of(
          "(exit 3) | cat",
          "seq 3 | (exit 3); :",
          "seq 3 | sh -c 'exit 3' | cat",
          "(exit 3) | yes | head -1",
          "{ exit 3; } | { cat; }",
          "(exit 3) | cat || :",
          "! (exit 3) | cat",
          "sh -c 'exit 3' | cat & wait",
          "(set -eo pipefail; (exit 3) | cat); :");

  private static final List<String> FORMS =
      List.of(
          "@; @",
          "@\n@",
          "{ @; }",
          "( @ )",
          "{ @; } | cat",
          ": | { @; }",
          "( @ ) | ( cat )",
          "{ @; } || echo failed",
          "{ @; } & wait $!",
          "{ @; } | cat & wait $!",
          "if @; then @; fi",
          "if false; then :; else @; fi | cat",
          "for i in $(seq 2); do @; done | cat",
          "for ((j% = 0; j% < 2; j%++)); do @; done",
          "echo 1 | while read -r n; do @; done",
          "wait; case a in a) @ ;; esac | cat",
          "f%() { @; }; f%",
          "function f% { @; }; f% || exit 1",
          "f%() ( @ ); x=$(f%); echo \"$x\"",
          "f%() { trap : RETURN; @; }; f%",
          "echo \"$( @ )\"",
          "cat <( @ )",
          "echo $((1 + $({ @; } | wc -c)))",
          "echo \"${u:-$( @ )}\"",
          "( set -eu; @ )",
          "( IFS=$'\\n\\t'; @ )",
          "( IFS=; @ )",
          "( IFS=,; set -f; @ )",
          "( shopt -s nullglob nocasematch extglob; @ )",
          "for i in 1; do : | { @; } done | cat",
          "if :; then : | ( @ ) fi | cat",
          "f%() { : | { @; } }; f% || exit 1",
          "{ time { @; } } 2>/dev/null",
          ": | { :; @; } & p%=$!; wait $p%",
          "( trap 'echo bye' EXIT; @ )",
          "eval :; @");

  /** Beside a failure stands nothing that the README's known issues name. */
  private static final List<String> BYSTANDERS = List.of("seq 3 | tac", "echo $(:)", "wait");

  static RandomCommand of(long seed) {
    Random random = new Random(seed);
    return new RandomCommand(
        new Generator(random, SOUND).command(SOUND),
        new Generator(random, BYSTANDERS).command(FAILING));
  }

  private static final class Generator {
    private final Random random;
    private final List<String> leaves;
    private int names;

    Generator(Random random, List<String> leaves) {
      this.random = random;
      this.leaves = leaves;
    }

    String command(List<String> forThePlace) {
      return list(3, true).replace(PLACE, pick(forThePlace));
    }

    String pick(List<String> forms) {
      return forms.get(random.nextInt(forms.size())).replace("%", Integer.toString(names++));
    }

    String list(int depth, boolean holdsThePlace) {
      if (depth == 0 || random.nextInt(5) == 0) {
        return holdsThePlace ? PLACE : pick(leaves);
      }
      String[] pieces = pick(FORMS).split("@", -1);
      int holder = 1 + random.nextInt(pieces.length - 1);
      StringBuilder text = new StringBuilder(pieces[0]);
      for (int i = 1; i < pieces.length; i++) {
        text.append(list(depth - 1, holdsThePlace && i == holder)).append(pieces[i]);
      }
      return text.toString();
    }
  }
}

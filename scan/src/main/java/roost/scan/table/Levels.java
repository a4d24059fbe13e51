package roost.scan.table;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The levels of a categorical covariate, numbered and spelled as they first appear. */
final class Levels {
  private final Map<String, Integer> byKey = new HashMap<>();
  private final List<String> names = new ArrayList<>();

  int numberOf(String text) {
    int level = byKey.computeIfAbsent(Spelling.levelKey(text), _ -> names.size());
    if (level == names.size()) {
      names.add(Spelling.shown(text));
    }
    return level;
  }

  List<String> names() {
    return names;
  }
}

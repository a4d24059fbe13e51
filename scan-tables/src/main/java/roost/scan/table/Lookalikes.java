package roost.scan.table;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.scan.text.SampleName;

/**
 * A list's words that are no sample of the table, but may be one's id with a note, without its FID
 * or in another spelling. P22_out can't be told from P22_dup, a replicate, by its form. So such a
 * word is another sample only if a genotype file has that sample. See journal/who-is-who.md.
 */
final class Lookalikes {
  /** A shorter number is as likely a year, a replicate's or a member's. */
  private static final int DIGITS_OF_AN_ID = 5;

  /** Of letters or digits, in an id. A UUID has about 20. */
  private static final int MOST_RUNS = 40;

  private static final Pattern DECIMAL = Pattern.compile("[-+]?\\d*\\.\\d+([eE][-+]?\\d+)?");

  private record Word(String text, long line) {}

  private record Doubt(Word word, int row) {}

  private final TableFile file;
  private final SampleIds ids;

  // By folded text.
  private final Map<String, List<Word>> wordsByPart = new HashMap<>();
  private final Map<String, List<Word>> unknownIds = new HashMap<>();

  private final List<Doubt> doubts = new ArrayList<>();
  private @Nullable JoinedIds joinedIds;

  Lookalikes(TableFile file, SampleIds ids) {
    this.file = file;
    this.ids = ids;
  }

  /** Takes a line's id. It may hold a known one, or be a part of one. */
  void addId(String id, long line) {
    List<String> parts = partsOf(id);
    if (parts.isEmpty() || ids.hasIid(id)) {
      return;
    }
    Word word = new Word(id, line);
    parts.forEach(part -> put(wordsByPart, part, word));
    put(unknownIds, Spelling.hasDigit(id) ? parts.getFirst() : ending(parts.getFirst()), word);
  }

  /** Takes a line's FID_IID. Its IID may be that of a sample with another FID. */
  void addJoined(String joined, long line) {
    for (String iid : JoinedIds.iidsIn(joined).toList()) {
      joinedIds = joinedIds == null ? new JoinedIds(ids) : joinedIds;
      joinedIds.rowsOf(iid).forEach(row -> doubts.add(new Doubt(new Word(joined, line), row)));
    }
  }

  /** Takes a word from elsewhere on a line. It may hold a known id. */
  void addOther(String text, long line) {
    if (ids.hasIid(text) || DECIMAL.matcher(text).matches()) {
      return;
    }
    partsOf(text).stream()
        .filter(Predicate.not(Lookalikes::isShortNumber))
        .forEach(part -> put(wordsByPart, part, new Word(text, line)));
  }

  private static void put(Map<String, List<Word>> words, String key, Word word) {
    words.computeIfAbsent(key, _ -> new ArrayList<>()).add(word);
  }

  /** A word without digits, such as a heading, counts only where an IID follows its FID. */
  private static String ending(String folded) {
    return "_" + folded;
  }

  static boolean isShortNumber(String text) {
    return text.length() < DIGITS_OF_AN_ID && text.chars().allMatch(Character::isDigit);
  }

  /** Compares the words with the rows that the list leaves out. */
  void compareOutside(BitSet listed) {
    doubts.removeIf(doubt -> listed.get(doubt.row()));
    joinedIds = null;
    if (!wordsByPart.isEmpty()) {
      doubts.addAll(
          IntStream.range(0, ids.size())
              .parallel()
              .filter(row -> !listed.get(row))
              .boxed()
              .flatMap(row -> wordsLike(row).map(word -> new Doubt(word, row)))
              .toList());
    }
    wordsByPart.clear();
    unknownIds.clear();
  }

  private Stream<Word> wordsLike(int row) {
    String id = ids.id(row);
    boolean needsFid = ids.needsFid(id);
    List<String> parts = partsOf(needsFid ? ids.full(row) : id);
    if (parts.isEmpty()) {
      return Stream.empty();
    }
    String whole = parts.getFirst();
    Stream<Word> within =
        parts.stream()
            .filter(_ -> !needsFid)
            .flatMap(
                part ->
                    whole.endsWith(ending(part)) ? Stream.of(part, ending(part)) : Stream.of(part))
            .flatMap(part -> unknownIds.getOrDefault(part, List.of()).stream());
    return Stream.concat(wordsByPart.getOrDefault(whole, List.of()).stream(), within);
  }

  /**
   * The whole text, and then each stretch between marks. A note of letters or a long number needs
   * no mark. All are folded: without capitals or leading zeros, and with one kind of mark.
   */
  private static List<String> partsOf(String text) {
    List<String> runs = new ArrayList<>();
    BitSet starts = new BitSet();
    BitSet ends = new BitSet();
    for (int from = 0, to; from < text.length(); from = to) {
      int kind = kindOf(text.charAt(from));
      for (to = from + 1; to < text.length() && kindOf(text.charAt(to)) == kind; ) {
        to++;
      }
      if (kind == 0) {
        continue;
      }
      boolean digits = Character.isDigit(text.charAt(from));
      boolean apart = from == 0 || kindOf(text.charAt(from - 1)) == 0;
      if (apart || (digits && to - from >= DIGITS_OF_AN_ID)) {
        starts.set(runs.size());
      }
      ends.set(runs.size(), digits || to == text.length() || kindOf(text.charAt(to)) == 0);
      while (from < to - 1 && text.charAt(from) == '0') {
        from++;
      }
      runs.add(text.substring(from, to).toLowerCase(Locale.ROOT));
    }
    List<String> parts = new ArrayList<>();
    for (int start = starts.nextSetBit(0); start >= 0; start = starts.nextSetBit(start + 1)) {
      int last = start + MOST_RUNS - 1;
      for (int end = ends.previousSetBit(last); end >= start; end = ends.previousSetBit(end - 1)) {
        parts.add(String.join("_", runs.subList(start, end + 1)));
      }
    }
    return parts;
  }

  private static int kindOf(char character) {
    return Character.isDigit(character) ? 1 : Character.isLetter(character) ? 2 : 0;
  }

  /** The ways in which a list may name a sample of a genotype file. */
  static Stream<String> namesOf(SampleName sample) {
    String joined = sample.joined();
    return IntStream.range(0, joined.length())
        .filter(at -> at == 0 || joined.charAt(at - 1) == '_')
        .mapToObj(joined::substring);
  }

  /**
   * @param genotyped the rows that some file has
   * @param strangers the {@link #namesOf names} of the files' samples that the table lacks
   */
  void refuseAny(BitSet genotyped, Set<String> strangers) throws BadInputException {
    for (Doubt doubt : doubts) {
      if (genotyped.get(doubt.row()) && !strangers.contains(doubt.word().text())) {
        throw file.error(
            doubt.word().line(),
            "no sample is named '%s', but it may mean sample %s. If it does, give that id on a line of its own. If not, take it out of the list"
                .formatted(Spelling.shown(doubt.word().text()), ids.shown(doubt.row())));
      }
    }
  }
}

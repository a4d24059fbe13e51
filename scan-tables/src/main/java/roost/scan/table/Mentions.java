package roost.scan.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;

import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import roost.api.BadInputException;

/**
 * The table's samples that a list names outside its place for ids: before a note, in a comment, or
 * beside another sample. Whether the list means them can't be known, so each must have a line too.
 */
final class Mentions {
  private static final Pattern BETWEEN_WORDS =
      Pattern.compile("[\\s\\p{Z}\\p{Cc},;|\"'()\\[\\]{}<>]+");
  private static final Pattern WITHIN_WORDS = Pattern.compile("[/:=+&#]|\\.(?!\\d)");

  /** A spreadsheet's 1,000,008. With only two groups, it could be a FID and an IID. */
  private static final Pattern GROUPED_DIGITS =
      Pattern.compile("\\b\\d{1,3}([,.'\\h]\\d{3}){2,}+\\b");

  /** Marks around an id, and the zeros that pandas gives to whole numbers. */
  private static final Pattern TRIMMINGS =
      Pattern.compile("^[^\\p{L}\\p{N}]+|(\\.0+)?[^\\p{L}\\p{N}]*$");

  /** Its byte-order mark and high bytes, where it was appended to plain text. */
  private static final Pattern LEFT_OF_UTF_16 = Pattern.compile("\\xff\\xfe|\\xfe\\xff|\\x00");

  /** Beside the ids, this is an age or a code, whoever may have it as IID. */
  private static final Pattern SMALL_NUMBER = Pattern.compile("-?\\d{1,3}(\\.\\d+)?");

  private static final int MOST_WORDS_IN_AN_ID = 3;

  private final TableFile file;
  private final SampleIds ids;
  private final Lookalikes lookalikes;
  private final Map<Integer, Long> firstLineByRow = new LinkedHashMap<>();

  Mentions(TableFile file, SampleIds ids, Lookalikes lookalikes) {
    this.lookalikes = lookalikes;
    this.file = file;
    this.ids = ids;
  }

  void add(List<String> cells, long line) throws BadInputException {
    String text = String.join(" ", cells);
    addWords(wordsOf(LEFT_OF_UTF_16.matcher(text).replaceAll("")), line);
    for (Matcher number = GROUPED_DIGITS.matcher(text); number.find(); ) {
      note(rowOf(number.group().replaceAll("\\D", "")), line);
    }
    if (text.chars().anyMatch(c -> c > 0xff)) {
      // Plain text that was appended to a file in UTF-16.
      addWords(wordsOf(new String(text.getBytes(UTF_16LE), ISO_8859_1)), line);
    }
  }

  /** The same for cells that may hold measurements. */
  void addAmongValues(List<String> cells, long line) throws BadInputException {
    List<String> words = wordsOf(String.join(" ", cells));
    for (int at = 1; at < words.size(); at++) {
      note(ids.rowWithFid(words.get(at - 1), words.get(at)), line);
    }
    add(words.stream().filter(SMALL_NUMBER.asMatchPredicate().negate()).toList(), line);
  }

  private static List<String> wordsOf(String text) {
    return BETWEEN_WORDS.splitAsStream(text).filter(word -> !word.isEmpty()).toList();
  }

  private void addWords(List<String> words, long line) throws BadInputException {
    for (int at = 0; at < words.size(); at++) {
      for (int end = at + 2; end <= Math.min(words.size(), at + MOST_WORDS_IN_AN_ID); end++) {
        note(rowOf(String.join(" ", words.subList(at, end))), line);
      }
      lookalikes.addOther(words.get(at), line);
      for (String spelling : spellingsOf(words.get(at))) {
        note(rowOf(spelling), line);
        if (at > 0) {
          note(ids.rowWithFid(bare(words.get(at - 1)), spelling), line);
        }
      }
    }
  }

  private List<String> spellingsOf(String word) {
    return ids.hasIid(word)
        ? List.of(word)
        : Stream.concat(Stream.of(word), Arrays.stream(WITHIN_WORDS.split(word, -1)))
            .map(Mentions::bare)
            .distinct()
            .toList();
  }

  private static String bare(String word) {
    return TRIMMINGS.matcher(word).replaceAll("");
  }

  private int rowOf(String name) throws BadInputException {
    return ids.hasIid(name) && ids.needsFid(name) ? Table.NO_ROW : ids.rowOf(name);
  }

  private void note(int row, long line) {
    if (row != Table.NO_ROW) {
      firstLineByRow.putIfAbsent(row, line);
    }
  }

  void refuseUnlessAmong(BitSet listed) throws BadInputException {
    for (Map.Entry<Integer, Long> mention : firstLineByRow.entrySet()) {
      if (!listed.get(mention.getKey())) {
        throw file.error(
            mention.getValue(),
            "it names sample %s, but among other text, or as one of several samples. Give each a line of its own with only its IID, or its FID and IID. Lines that start with an IID or hold one can have other cells under a header that names their column IID"
                .formatted(ids.shown(mention.getKey())));
      }
    }
  }
}

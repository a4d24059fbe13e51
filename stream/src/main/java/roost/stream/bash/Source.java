package roost.stream.bash;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import roost.stream.bash.Syntax.Unreadable;

/** A position in a command's text, or in a piece that bash reads apart from the rest. */
final class Source {
  private final String text;
  private final int[] offsets;
  private int position;

  Source(String text) {
    this(text, IntStream.rangeClosed(0, text.length()).toArray());
  }

  private Source(String text, int[] offsets) {
    this.text = text;
    this.offsets = offsets;
  }

  /** The piece between two positions, without the backslashes before any of {@code escaped}. */
  Source piece(int from, int to, String escaped) {
    StringBuilder piece = new StringBuilder();
    IntStream.Builder places = IntStream.builder();
    for (int i = from; i < to; i++) {
      places.add(offsets[i]);
      if (text.charAt(i) == '\\' && i + 1 < to && escaped.indexOf(text.charAt(i + 1)) >= 0) {
        i++;
      }
      piece.append(text.charAt(i));
    }
    return new Source(piece.toString(), places.add(offsets[to]).build().toArray());
  }

  int position() {
    return position;
  }

  void moveTo(int position) {
    this.position = position;
  }

  /** Where a position is in the user's text. */
  int offset(int position) {
    return offsets[position];
  }

  String between(int from, int to) {
    return text.substring(from, to);
  }

  boolean atEnd() {
    return position == text.length();
  }

  boolean at(String prefix) {
    return text.startsWith(prefix, position);
  }

  boolean at(Pattern pattern) {
    return matcher(pattern).lookingAt();
  }

  boolean atAnyOf(String characters) {
    return !atEnd() && characters.indexOf(text.charAt(position)) >= 0;
  }

  boolean take(String prefix) {
    boolean found = at(prefix);
    position += found ? prefix.length() : 0;
    return found;
  }

  boolean take(Pattern pattern) {
    Matcher matcher = matcher(pattern);
    boolean found = matcher.lookingAt();
    position = found ? matcher.end() : position;
    return found;
  }

  char next() {
    require(!atEnd());
    return text.charAt(position++);
  }

  static void require(boolean expected) {
    if (!expected) {
      throw new Unreadable();
    }
  }

  private Matcher matcher(Pattern pattern) {
    return pattern.matcher(text).region(position, text.length());
  }
}

package roost.stream.bash;

import static roost.stream.bash.Source.require;

import java.util.List;
import java.util.regex.Pattern;
import roost.stream.bash.Syntax.Part;
import roost.stream.bash.Syntax.Role;

/** Passes over words with their quotes and expansions, and collects the commands in those. */
final class Words {
  private static final String BREAKS = " \t\n;&|()<>";
  private static final Pattern PROCESS = Pattern.compile("[<>]\\(");
  private static final Pattern GROUP = Pattern.compile("[?*+@!]\\(");
  private static final Pattern SUBSCRIPT = Pattern.compile("[A-Za-z_]\\w*\\[");
  private static final Pattern COMMENT = Pattern.compile("[ \t\n]+#[^\n]*");

  private final Source source;
  private final List<Part> found;

  Words(Source source, List<Part> found) {
    this.source = source;
    this.found = found;
  }

  boolean atWord() {
    return !source.atEnd() && (!source.atAnyOf(BREAKS) || source.at(PROCESS));
  }

  /** A word that may be an assignment, where a subscript can hold anything. */
  String firstWord() {
    int start = source.position();
    if (source.take(SUBSCRIPT)) {
      nested('[', ']');
      rest();
    } else {
      word();
    }
    return source.between(start, source.position());
  }

  String word() {
    int start = source.position();
    require(atWord());
    rest();
    return source.between(start, source.position());
  }

  private void rest() {
    while (atWord()) {
      if (source.take(PROCESS)) {
        substitution(Role.PROCESS);
      } else if (source.take("=(")) {
        array();
      } else if (source.take(GROUP)) {
        nested('(', ')');
      } else {
        unit();
      }
    }
  }

  private void array() {
    require(!source.at("#"));
    while (!source.take(")")) {
      if (source.take("[")) {
        nested('[', ']');
        rest();
      } else if (atWord()) {
        rest();
      } else if (!source.take(COMMENT)) {
        require(Character.isWhitespace(source.next()));
      }
    }
  }

  /** The right side of {@code =~}, in which bars and parentheses are plain characters. */
  void regularExpression() {
    while (atWord() || source.atAnyOf("(|")) {
      if (source.take("(")) {
        nested('(', ')');
      } else {
        unit();
      }
    }
  }

  /** Passes {@code ((...))}, unless that turns out to be a subshell in a subshell. */
  boolean arithmetic() {
    int start = source.position();
    int known = found.size();
    if (source.take("((")) {
      nested('(', ')');
      if (source.take(")")) {
        return true;
      }
    }
    source.moveTo(start);
    found.subList(known, found.size()).clear();
    return false;
  }

  void hereDocument() {
    while (!source.atEnd()) {
      expansionOrCharacter(false);
    }
  }

  private void nested(char open, char close) {
    while (!source.take(String.valueOf(close))) {
      if (source.take(String.valueOf(open))) {
        nested(open, close);
      } else {
        unit();
      }
    }
  }

  private void unit() {
    if (source.take("'")) {
      while (!source.take("'")) {
        source.next();
      }
    } else if (source.take("$'")) {
      escapedUpTo("'");
    } else if (source.take("\"")) {
      while (!source.take("\"")) {
        expansionOrCharacter(true);
      }
    } else {
      expansionOrCharacter(false);
    }
  }

  private void expansionOrCharacter(boolean quoted) {
    int start = source.position();
    switch (source.next()) {
      case '\\' -> source.next();
      case '$' -> expansion();
      case '`' -> {
        escapedUpTo("`");
        Source inner = source.piece(start + 1, source.position() - 1, quoted ? "$`\\\"" : "$`\\");
        found.add(new Part(Role.SUBSTITUTION, new Parser(inner).all()));
      }
      default -> {}
    }
  }

  private void expansion() {
    if (source.take("$") || arithmetic()) {
      return;
    }
    if (source.at("?") || source.at("{?")) {
      found.add(new Part(Role.STATUS, List.of()));
    }
    if (source.take("(")) {
      substitution(Role.SUBSTITUTION);
    } else if (source.take("[")) {
      nested('[', ']');
    } else if (source.take("{")) {
      require(!source.atAnyOf(" \t\n|"));
      while (!source.take("}")) {
        unit();
      }
    }
  }

  private void substitution(Role role) {
    int start = source.position();
    var statements = new Parser(source).substitution();
    // Bash 5.2 runs its own print of a substitution, which loses the `;` after a here-document.
    boolean misprinted = HereDocument.mayBeIn(source.between(start, source.position()));
    found.add(new Part(misprinted ? Role.UNTOUCHABLE : role, statements));
  }

  private void escapedUpTo(String end) {
    while (!source.take(end)) {
      if (source.next() == '\\') {
        source.next();
      }
    }
  }
}

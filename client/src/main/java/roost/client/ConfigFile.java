package roost.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.jspecify.annotations.Nullable;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/**
 * A client's or a node's file of {@code key=value} lines, in Java's properties format. No message
 * about it quotes the secret, even where a line break has turned part of it into a key.
 */
public final class ConfigFile {
  /** The keys of every file. A node's may also have keys that begin with its command's name. */
  public static final List<String> KEYS = List.of("meta", "secret", "tls", "tls-key", "withdrawn");

  private static final int MOST_BYTES = 1 << 20;

  private final Path path;
  private final Map<String, String> values = new TreeMap<>();

  private ConfigFile(Path path) {
    this.path = path;
  }

  public static ConfigFile read(Path path) throws RoostException {
    ConfigFile file = new ConfigFile(path);
    try (InputStream in = Files.newInputStream(path)) {
      byte[] bytes = in.readNBytes(MOST_BYTES + 1);
      if (bytes.length > MOST_BYTES) {
        throw new IllegalArgumentException("it is too large to be a configuration file");
      }
      file.parse(UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString());
    } catch (NoSuchFileException e) {
      throw file.invalid("there is no such file. 'roost cluster start' and 'roost init' make one");
    } catch (CharacterCodingException e) {
      throw file.invalid("it is not UTF-8 text. Save it as UTF-8");
    } catch (IOException e) {
      throw file.invalid(e.toString());
    } catch (IllegalArgumentException e) {
      throw file.invalid(String.valueOf(e.getMessage()));
    }
    return file;
  }

  private void parse(String text) throws IOException {
    if (text.indexOf('\0') >= 0) {
      throw new CharacterCodingException();
    }
    Properties lines =
        new Properties() {
          private static final long serialVersionUID = 1;

          @Override
          public synchronized @Nullable Object put(Object key, Object value) {
            add(key.toString(), value.toString().strip());
            return null;
          }
        };
    lines.load(new StringReader(text.startsWith("\uFEFF") ? text.substring(1) : text));
  }

  private void add(String key, String value) {
    if (value.contains(" #") || value.contains("\t#")) {
      throw new IllegalArgumentException(
          "the comment after " + describe(key) + " needs a line of its own");
    }
    if (value.startsWith("\"") || value.startsWith("'")) {
      throw new IllegalArgumentException(describe(key) + " takes its value without quotes");
    }
    if (values.put(key, value) != null) {
      throw new IllegalArgumentException(describe(key) + " is set twice");
    }
  }

  public Path path() {
    return path;
  }

  /** Empty also where the key has no value. */
  public Optional<String> get(String key) {
    String value = values.get(key);
    return value == null || value.isEmpty() ? Optional.empty() : Optional.of(value);
  }

  /** A value's parts between commas. */
  public List<String> list(String key) {
    List<String> parts = new ArrayList<>();
    for (String part : values.getOrDefault(key, "").split(",", -1)) {
      if (!part.isBlank()) {
        parts.add(part.strip());
      }
    }
    return parts;
  }

  /** Refuses any key that is neither {@code known} nor left to another reader. */
  public void checkKeys(Collection<String> known, Predicate<String> forOthers)
      throws RoostException {
    for (String key : values.keySet()) {
      if (!known.contains(key) && !forOthers.test(key)) {
        throw invalid(describe(key) + " is unknown. " + advice(key, known));
      }
    }
  }

  private static String advice(String key, Collection<String> known) {
    LevenshteinDistance edits = LevenshteinDistance.getDefaultInstance();
    String word = lastWord(key);
    return known.stream()
        .filter(other -> edits.apply(word, lastWord(other)) <= 2)
        .min(Comparator.comparing(other -> edits.apply(key, other)))
        .map(other -> "Did you mean '" + other + "'?")
        .orElse("The keys are " + String.join(", ", known));
  }

  private static String lastWord(String key) {
    return key.substring(key.lastIndexOf('.') + 1).toLowerCase(Locale.ROOT);
  }

  private static String describe(String key) {
    return key.matches("[A-Za-z._-]{1,32}")
        ? "the key '" + key + "'"
        : "a key of " + key.length() + " characters (perhaps the rest of a broken line)";
  }

  public RoostException invalid(String reason) {
    return new RoostException(ErrorCode.INVALID, "Cannot use " + path + ": " + reason);
  }
}

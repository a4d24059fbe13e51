package roost.client.tree;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import roost.client.Progress;
import roost.client.cluster.RoostPaths;
import roost.wire.RoostException;
import roost.wire.proto.NamedFile;

/** Objects, which land below {@code path} as if each slash in a key ended a folder's name. */
record BucketOrigin(Bucket bucket, String path) implements Origin {
  private static final int NANOS_A_SECOND = 1_000_000_000;
  private static final int NANOS_A_MILLISECOND = 1_000_000;

  @Override
  public void requirePresent() throws IOException {
    if (!bucket.hasAtOrBelow("")) {
      throw new IOException("There is no object below " + bucket.url());
    }
  }

  @Override
  public boolean holds(Path relative) throws IOException {
    return bucket.hasAtOrBelow(relative.toString());
  }

  @Override
  public Set<String> walk(List<Path> excluded, Progress progress, Waves waves) throws IOException {
    Set<String> unwanted =
        excluded.stream().map(key -> targetOf(key.toString())).collect(Collectors.toSet());
    Skips skips = new Skips(progress);
    List<ImportEntry> wave = new ArrayList<>();
    bucket.list(
        item -> {
          boolean folder = item.size() == 0 && item.key().endsWith("/");
          String name = folder ? item.key().substring(0, item.key().length() - 1) : item.key();
          if (item.key().isEmpty() && item.size() == 0) {
            return;
          }
          if (RoostPaths.isAtOrBelowAny(unwanted, targetOf(name))) {
            progress.addCopied(0);
          } else if (!isPath(targetOf(name)) || name.isEmpty()) {
            skips.add(bucket.url() + item.key(), "its key is no valid path");
          } else {
            progress.addFound(folder ? 0 : 1, item.size());
            wave.add(
                new ImportEntry(targetOf(name), folder, item.size(), timeOf(item), item.version()));
          }
          if (wave.size() == Unstored.PATHS_PER_LOOK_UP) {
            waves.accept(List.copyOf(wave));
            wave.clear();
          }
        });
    waves.accept(wave);
    return unwanted;
  }

  /** No key is too long for a name. */
  private static boolean isPath(String target) {
    try {
      return RoostPaths.normalize(target).equals(target)
          && Arrays.stream(target.split("/", -1)).noneMatch(Set.of(".", "..")::contains);
    } catch (RoostException e) {
      return false;
    }
  }

  /** An object's time has whole seconds, so the fraction is free to tell its versions apart. */
  private static Instant timeOf(Bucket.Item item) {
    int hash = UUID.nameUUIDFromBytes(item.version().getBytes(UTF_8)).hashCode();
    return Instant.ofEpochSecond(
        item.modified().getEpochSecond(), Math.floorMod(hash, NANOS_A_SECOND));
  }

  /** The mount shows milliseconds, in which an index would be older than its file by chance. */
  @Override
  public long shownTimeOf(ImportEntry entry) {
    Instant time = entry.modified();
    return ImportEntry.stampOf(
        Instant.ofEpochSecond(time.getEpochSecond(), time.getNano() % NANOS_A_MILLISECOND));
  }

  private String targetOf(String key) {
    return RoostPaths.child(path, key);
  }

  private String keyOf(String target) {
    return RoostPaths.below(path, target);
  }

  @Override
  public String nameOf(String target) {
    return bucket.url() + keyOf(target);
  }

  @Override
  public String identityOf(String target) {
    return bucket.store() + " " + nameOf(target);
  }

  @Override
  public Source sourceOf(ImportEntry entry) {
    return new Source() {
      @Override
      public String name() {
        return nameOf(entry.target());
      }

      @Override
      public ReadableByteChannel open(long start) throws IOException {
        if (start != 0) {
          throw new IllegalArgumentException("Only a whole object can be checked");
        }
        return Channels.newChannel(bucket.read(itemOf(entry)));
      }

      // Its bytes came from one version, whatever has become of that since.
      @Override
      public void checkUnchanged() {}

      @Override
      public NamedFile stamp(NamedFile file) {
        return ImportEntry.stamped(file, entry.modified());
      }
    };
  }

  @Override
  public InputStream open(ImportEntry entry) throws IOException {
    return bucket.read(itemOf(entry));
  }

  private Bucket.Item itemOf(ImportEntry entry) {
    return new Bucket.Item(keyOf(entry.target()), entry.size(), entry.modified(), entry.version());
  }

  @Override
  public void requireCurrent(ImportEntry entry) throws IOException {
    if (!bucket.stillHas(itemOf(entry))) {
      throw new IOException(Bucket.CHANGED);
    }
  }

  @Override
  public boolean lacks(String target) throws IOException {
    return !bucket.has(keyOf(target));
  }
}

package roost.client.tree;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import roost.client.Progress;

/** What an import copies. Its files are known by their paths in Roost. Thread-safe. */
interface Origin {
  /** Takes some of the files and empty folders. */
  interface Waves {
    void accept(List<ImportEntry> wave) throws IOException;
  }

  /** Fails if it isn't there, or is empty: that would pass for a source with nothing new. */
  void requirePresent() throws IOException;

  /** Fails if what has been learned of single files may instead be the absence of all. */
  default void requireStillPresent() throws IOException {}

  /** Whether it has a file or folder of this name. */
  boolean holds(Path relative) throws IOException;

  /** Shows all but the excluded, and returns the targets of those, under all their names. */
  Set<String> walk(List<Path> excluded, Progress progress, Waves waves) throws IOException;

  /** For messages. */
  String nameOf(String target);

  /** Differs between any two files of any origins. */
  String identityOf(String target);

  /** It gives the file exactly as it was found, or fails. */
  Source sourceOf(ImportEntry entry);

  InputStream open(ImportEntry entry) throws IOException;

  /** Looks again, and fails unless the file is still as it was found. */
  void requireCurrent(ImportEntry entry) throws IOException;

  /** The time that a file gets in place of its stamp from format 8 on. Both stand for it. */
  default long shownTimeOf(ImportEntry entry) {
    return entry.stamp();
  }

  /** When the file's inode last changed, which no program can set back. 0 if that is unknown. */
  default long ctimeOf(ImportEntry entry) {
    return 0;
  }

  /** Looks again whether no file has this name. Fails if it can't tell. */
  boolean lacks(String target) throws IOException;
}

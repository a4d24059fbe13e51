package roost.shuffle.source;

import roost.shuffle.files.ShuffleFolder;

/** Where the logs of one shuffle's outputs go. */
public final class Shelf {
  /** For a shuffle that goes with its job, whose notices need no place of their own. */
  public static final int NO_NOTICES = -1;

  final ShuffleFolder folder;
  final IndexMemory indexes;

  /** The partition that must not outlast its job, since no purge could tell whose it is. */
  final int notices;

  Shelf(ShuffleFolder folder, IndexMemory indexes, int notices) {
    this.folder = folder;
    this.indexes = indexes;
    this.notices = notices;
  }
}

package roost.meta.namespace;

import java.util.List;
import java.util.stream.IntStream;
import roost.consensus.View;
import roost.meta.stored.Link;

/**
 * A <em>host</em> has every right to all that is in her folder, whoever added it. Any other writer
 * is a <em>guest</em>, also in the folders that she has made there.
 */
final class Hosts {
  private Hosts() {}

  /**
   * Whether an entry's owner is its host: she made it at the top, or an admin gave it to her. A top
   * folder from before there were rights merely belongs to whoever wrote there first.
   */
  static boolean isHosted(View view, Link entry, boolean atTop) {
    boolean given = entry.getGranted() != 0;
    return atTop
        ? given || entry.getWeighed()
        : given
            && entry.hasFolder()
            && FolderShares.of(view, entry.getFolder()).getWritersList().contains(entry.getOwner());
  }

  /** Those of a way that begins at a top folder, the outermost first. */
  static List<String> along(View view, List<Link> way) {
    return IntStream.range(0, way.size())
        .filter(depth -> isHosted(view, way.get(depth), depth == 0))
        .mapToObj(depth -> way.get(depth).getOwner())
        .toList();
  }
}

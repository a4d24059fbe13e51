package roost.scan.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Comparator;
import roost.api.Bytes;

/**
 * A printed CHROM and POS, in the output's order.
 *
 * @param contig the code from {@link Contigs}
 * @param other the name of a contig that is no human one, with a character for each byte
 */
public record Place(int contig, String other, long position) implements Comparable<Place> {
  private static final Comparator<Place> ORDER =
      Comparator.comparingInt(Place::contig)
          .thenComparing(Place::other)
          .thenComparingLong(Place::position);

  /** Both ends are included. */
  public record Span(Place first, Place last) {
    public static final Span ALL =
        new Span(new Place(0, "", 0), new Place(Integer.MAX_VALUE, "", 0));
  }

  public static Place of(byte[] name, long position) {
    int contig = Contigs.plinkCode(Bytes.of(name));
    return new Place(contig, contig == Contigs.OTHER ? new String(name, ISO_8859_1) : "", position);
  }

  public boolean sharesContig(Place place) {
    return contig == place.contig && other.equals(place.other);
  }

  public boolean isBefore(Place other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(Place other) {
    return ORDER.compare(this, other);
  }
}

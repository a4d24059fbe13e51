package roost.scan.text;

import org.jspecify.annotations.Nullable;

/**
 * A sample as its file names it. The two ids stay apart until they meet the table, since only that
 * shows which of them matter.
 *
 * @param family null in a format that has no FID
 */
public record SampleName(@Nullable String family, String id) {
  /** No id of any format may hold it. */
  public static final char SEPARATOR = '\r';

  public static SampleName decode(String coded) {
    int at = coded.indexOf(SEPARATOR);
    return new SampleName(at < 0 ? null : coded.substring(0, at), coded.substring(at + 1));
  }

  public String encode() {
    return family == null ? id : family + SEPARATOR + id;
  }

  /** Where it is given no FID, PLINK takes 0 or the IID for it. */
  public static boolean isFiller(@Nullable String family, String id) {
    return family == null || family.equals("0") || family.equals(id);
  }

  /** The IID of a FID_IID whose FID is a filler. Any other id stays as it is. */
  public static String withoutFiller(String id) {
    String half = id.substring(0, id.length() / 2);
    String iid = id.equals(half + "_" + half) ? half : id.startsWith("0_") ? id.substring(2) : id;
    return iid.isEmpty() ? id : iid;
  }

  /** As opposed to a few repeats, such as controls. An IID alone then says nothing of a person. */
  public static boolean areNumberedInFamilies(int repeatedIids, int samples) {
    return repeatedIids > samples / 10;
  }

  /** For a message, if its ids are {@link Names raw}. */
  public String shown() {
    return Names.shown(family == null ? id : family + " " + id);
  }

  /** As PLINK exports it. */
  public String joined() {
    return family == null ? id : family + "_" + id;
  }
}

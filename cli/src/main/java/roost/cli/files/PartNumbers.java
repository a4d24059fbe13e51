package roost.cli.files;

import java.util.BitSet;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import roost.client.ListedFile;
import roost.client.cluster.RoostPaths;
import roost.scan.SummaryFile;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/** Finds a part that a result lacks, as after a copy or a removal that stopped half way. */
final class PartNumbers {
  /** Spark's names have more after the number, and their numbers have gaps. */
  private static final Pattern OF_A_JOB = Pattern.compile(".*/part-([0-9]{5,7})(\\.[^/]*)?");

  private PartNumbers() {}

  /**
   * All folders of a result have the same numbers. Only its summary shows that the last are gone
   * from all.
   */
  static Optional<String> missing(Collection<ListedFile> files, Optional<String> summary) {
    Map<String, BitSet> byFolder = new TreeMap<>();
    int count = summary.flatMap(SummaryFile::parts).orElse(0);
    for (ListedFile file : files) {
      Matcher name = OF_A_JOB.matcher(file.path());
      if (name.matches()) {
        int number = Integer.parseInt(name.group(1));
        byFolder.computeIfAbsent(RoostPaths.parent(file.path()), _ -> new BitSet()).set(number);
        count = Math.max(count, number + 1);
      }
    }
    for (Map.Entry<String, BitSet> folder : byFolder.entrySet()) {
      BitSet present = folder.getValue();
      if (present.cardinality() < count) {
        return Optional.of(
            "%s lacks part-%05d, and has only %d of %d parts."
                .formatted(folder.getKey(), present.nextClearBit(0), present.cardinality(), count));
      }
    }
    return Optional.empty();
  }

  static void requireAll(Collection<ListedFile> files, Optional<String> summary)
      throws RoostException {
    Optional<String> lack = missing(files, summary);
    if (lack.isPresent()) {
      throw refusal(lack.get());
    }
  }

  static RoostException refusal(String lack) {
    return new RoostException(
        ErrorCode.NOT_FOUND,
        lack + " Finish its copy, bring them back with `roost restore`, or scan again.");
  }
}

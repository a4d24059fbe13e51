package roost.scan.refusals;

import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import roost.api.BadInputException;
import roost.api.FileId;
import roost.api.TaskContext;
import roost.scan.vcf.Assembly;
import roost.scan.vcf.DecodeOptions;
import roost.scan.vcf.RefSource;
import roost.scan.vcf.Sighting;

/** Refuses a cohort for what its files show together, though each is sound by itself. */
public final class CohortSightings {
  /** The least file that shows each. */
  private final Map<Sighting, FileId> examples = new EnumMap<>(Sighting.class);

  public void add(Set<Sighting> sightings, FileId file) {
    sightings.forEach(seen -> examples.merge(seen, file, (a, b) -> a.compareTo(b) < 0 ? a : b));
  }

  public void refuseAny(TaskContext context, DecodeOptions options) throws IOException {
    List<String> faults = new ArrayList<>();
    List<String> assemblies = assemblies(context);
    if (assemblies.size() > 1) {
      faults.add(
          "The ##contig lengths show more than one genome build, so a variant would have another position in each. Lift the files over to one build, correct their headers if that was done, or use --exclude, then scan again.\n  "
              + String.join("\n  ", assemblies));
    }
    if (options.minDepth() > 0 && !saw(Sighting.DP)) {
      faults.add(idleFilter("--min-dp", Sighting.DP));
    }
    if (options.minQuality() > 0 && !saw(Sighting.GQ)) {
      faults.add(idleFilter("--min-gq", Sighting.GQ));
    }
    RefSource.InBgen order = options.refs().inBgen();
    if (order != RefSource.InBgen.UNKNOWN && !saw(Sighting.BGEN)) {
      faults.add(
          "%s would change nothing, since it is only for BGEN files, and the input has none. Scan without it. To settle the REF alleles of PLINK's files, give --fasta."
              .formatted(order.option()));
    }
    if (!faults.isEmpty()) {
      throw new BadInputException(String.join("\n", faults));
    }
  }

  private List<String> assemblies(TaskContext context) throws IOException {
    List<String> lines = new ArrayList<>();
    for (Assembly assembly : Assembly.values()) {
      FileId file = examples.get(assembly.sighting());
      if (file != null) {
        lines.add(assembly.title() + ", such as " + context.inputFile(file).path());
      }
    }
    return lines;
  }

  private static String idleFilter(String option, Sighting field) {
    return "%s would leave out nothing, since no call in any file has %s. Scan without it, or add %2$s to the files' FORMAT."
        .formatted(option, field);
  }

  private boolean saw(Sighting sighting) {
    return examples.containsKey(sighting);
  }
}

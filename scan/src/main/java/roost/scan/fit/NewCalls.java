package roost.scan.fit;

import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import roost.api.TaskContext;

/**
 * Writes the {@link NewSamples}' calls at the model's variants. A SNP with REF and ALT swapped
 * stands in for one of those, but only if the cohort lacks that one itself. A swapped indel is
 * another variant, unless the scan has turned some batch round to join it.
 */
final class NewCalls extends CallWriter {
  private final ModelVariants variants;

  // Of the current position, by number in the model.
  private final Set<Integer> present = new HashSet<>();
  private final Map<Integer, long[]> standIns = new LinkedHashMap<>();

  private int heldContig;
  private String heldPosition = "";

  NewCalls(TaskContext context, PlacedLists lists, ModelVariants variants) {
    super(context, lists);
    this.variants = variants;
  }

  @Override
  void consider(ModelVariants.Site site, CallDecoder calls) throws IOException {
    int number = note(site);
    int opposite = variants.numberOf(site.swapped());
    if (number != ModelVariants.ABSENT) {
      write(contig(), number, variants.mean(number), calls.decode(false));
    } else if (opposite != ModelVariants.ABSENT && (site.isSnp() || calls.anyFlipped())) {
      standIns.put(opposite, calls.decode(true).clone());
    }
  }

  @Override
  void skip(ModelVariants.Site site) throws IOException {
    var _ = note(site);
  }

  private int note(ModelVariants.Site site) throws IOException {
    if (heldContig != contig() || !heldPosition.equals(site.position())) {
      flush();
      heldContig = contig();
      heldPosition = site.position();
    }
    int number = variants.numberOf(site);
    present.add(number);
    return number;
  }

  @Override
  void flush() throws IOException {
    standIns.keySet().removeAll(present);
    for (Map.Entry<Integer, long[]> each : standIns.entrySet()) {
      write(heldContig, each.getKey(), variants.mean(each.getKey()), each.getValue());
    }
    standIns.clear();
    present.clear();
  }
}

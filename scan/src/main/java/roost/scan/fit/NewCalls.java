package roost.scan.fit;

import java.io.IOException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import roost.api.TaskContext;

/**
 * Writes the {@link NewSamples}' calls at the model's variants.
 *
 * <p>A variant with REF and ALT swapped may stand in for one of those, if the cohort lacks that
 * one, or for batches that lack it and only guess their REF. But a swapped insertion is also a
 * sound deletion, so it must {@link ModelVariants#resembles resemble} the model's.
 */
final class NewCalls extends CallWriter {
  /** The new samples' bits, and the sample lists of all files with the variant. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Calls(long[] planes, boolean anyCalled, BitSet lists) {}

  private record Opposite(Calls calls, boolean provisional, boolean resembles) {}

  private final TaskContext context;
  private final ModelVariants variants;

  // Of the current position, by number in the model.
  private final Map<Integer, Calls> found = new TreeMap<>();
  private final Map<Integer, Opposite> opposites = new TreeMap<>();
  private final Set<Integer> repeated = new HashSet<>();
  private int heldContig;
  private String heldPosition = "";
  private boolean provisional;

  NewCalls(TaskContext context, PlacedLists lists, ModelVariants variants) {
    super(context, lists);
    this.context = context;
    this.variants = variants;
  }

  @Override
  public void setProvisional(boolean provisional) {
    this.provisional = provisional;
  }

  @Override
  void consider(ModelVariants.Site site, CallDecoder calls) throws IOException {
    moveTo(site);
    int number = variants.numberOf(site);
    int opposite = variants.numberOf(site.swapped());
    if (number != ModelVariants.ABSENT) {
      found.put(number, decode(calls, false));
    } else if (opposite != ModelVariants.ABSENT) {
      boolean resembles = site.isSnp() || variants.resembles(opposite, site.id(), calls.countRef());
      opposites.put(opposite, new Opposite(decode(calls, true), provisional, resembles));
    }
  }

  private static Calls decode(CallDecoder calls, boolean ofRef) {
    BitSet lists = calls.lists();
    long[] planes = calls.decode(ofRef).clone();
    return new Calls(planes, calls.called() > 0, lists);
  }

  @Override
  void skip(ModelVariants.Site site) throws IOException {
    moveTo(site);
    repeated.add(variants.numberOf(site));
  }

  private void moveTo(ModelVariants.Site site) throws IOException {
    if (heldContig != contig() || !heldPosition.equals(site.position())) {
      flush();
      heldContig = contig();
      heldPosition = site.position();
    }
  }

  @Override
  void flush() throws IOException {
    opposites.keySet().removeAll(repeated);
    opposites.forEach(this::maybeStandIn);
    for (Map.Entry<Integer, Calls> each : found.entrySet()) {
      if (each.getValue().anyCalled()) {
        write(heldContig, each.getKey(), variants.mean(each.getKey()), each.getValue().planes());
      }
    }
    found.clear();
    opposites.clear();
    repeated.clear();
  }

  private void maybeStandIn(int number, Opposite opposite) {
    Calls own = found.get(number);
    Calls other = opposite.calls();
    boolean bothExist =
        own != null && (!opposite.provisional() || own.lists().intersects(other.lists()));
    if (bothExist || !other.anyCalled()) {
      return;
    }
    if (!opposite.resembles()) {
      context.count(NewSamples.DOUBTFUL_INDELS, 1);
      return;
    }
    if (own != null) {
      CallDecoder.overlay(own.planes(), other.planes());
    }
    found.put(number, other);
  }
}

package roost.scan.genes;

import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import roost.api.Bytes;
import roost.scan.genes.CarrierGroups.Carried;

/** Makes one gene's rows. Equal columns are made once, and so are tested once. */
final class ColumnMaker {
  private record Content(IntBuffer groups, IntBuffer values) {}

  private final CarrierGroups groups;
  private final int samples;
  private final boolean sums;
  private final List<Gene.Column> columns = new ArrayList<>();
  private final Map<Content, Integer> places = new HashMap<>();
  private final Map<Integer, Integer> placesOfKinds = new HashMap<>();

  ColumnMaker(CarrierGroups groups, int samples, boolean sums) {
    this.groups = groups;
    this.samples = samples;
    this.sums = sums;
  }

  List<Gene.Column> columns() {
    return columns;
  }

  /** Its parts are the common variants, and then the rare ones merged. */
  Gene.Row row(
      Bytes label,
      List<Carried> rare,
      List<Carried> common,
      long[] calls,
      List<List<ExpectedCopies>> expected) {
    int[] merged = new int[groups.ends.length];
    int[] burden = new int[merged.length];
    for (Carried variant : rare) {
      groups.entriesOf(
          variant.calls(),
          (group, value) -> {
            merged[group] = Math.max(merged[group], value);
            burden[group] = combined(burden[group], value);
          });
    }
    int[] plain = merged.clone();
    IntStream.Builder parts = IntStream.builder();
    for (Carried variant : common) {
      int place = placesOfKinds.computeIfAbsent(variant.kind(), _ -> placeOf(variant));
      Gene.Column column = columns.get(place);
      for (int i = 0; i < column.groups().length; i++) {
        int group = column.groups()[i];
        burden[group] = combined(burden[group], column.values()[i]);
        plain[group] += column.values()[i];
      }
      parts.add(place);
    }
    if (!rare.isEmpty()) {
      parts.add(placeOf(merged));
    }
    int[] listed = parts.build().toArray();
    return new Gene.Row(
        label,
        rare.size() + common.size(),
        placeOf(burden),
        placeOf(plain),
        listed,
        overlaps(listed),
        calls,
        expected);
  }

  private int combined(int burden, int copies) {
    return sums ? burden + copies : Math.max(burden, copies);
  }

  /** Groups are numbered in the order of their first members, so a variant's come in order. */
  private int placeOf(Carried variant) {
    IntStream.Builder own = IntStream.builder();
    IntStream.Builder values = IntStream.builder();
    groups.entriesOf(
        variant.calls(),
        (group, value) -> {
          own.add(group);
          values.add(value);
        });
    return placeOf(own.build().toArray(), values.build().toArray());
  }

  private int placeOf(int[] byGroup) {
    int[] own = IntStream.range(0, byGroup.length).filter(group -> byGroup[group] > 0).toArray();
    return placeOf(own, Arrays.stream(own).map(group -> byGroup[group]).toArray());
  }

  private int placeOf(int[] own, int[] values) {
    return places.computeIfAbsent(
        new Content(IntBuffer.wrap(own), IntBuffer.wrap(values)),
        _ -> {
          long copies = 0;
          for (int i = 0; i < own.length; i++) {
            copies += (long) values[i] * groups.size(own[i]);
          }
          double frequency = (double) copies / (2.0 * samples);
          columns.add(new Gene.Column(own, values, Math.min(frequency, 1 - frequency)));
          return columns.size() - 1;
        });
  }

  private List<Gene.Overlap> overlaps(int[] parts) {
    int[] left = new int[groups.ends.length];
    for (int part : parts) {
      for (int group : columns.get(part).groups()) {
        left[group]++;
      }
    }
    List<Gene.Overlap> overlaps = new ArrayList<>();
    int[] placeOfGroup = new int[left.length];
    for (int group = 0; group < left.length; group++) {
      placeOfGroup[group] = left[group] > 1 ? overlaps.size() : -1;
      if (left[group] > 1) {
        overlaps.add(new Gene.Overlap(group, new int[left[group]], new int[left[group]]));
      }
    }
    for (int part = parts.length - 1; part >= 0; part--) {
      Gene.Column column = columns.get(parts[part]);
      for (int i = 0; i < column.groups().length; i++) {
        int group = column.groups()[i];
        if (placeOfGroup[group] >= 0) {
          Gene.Overlap overlap = overlaps.get(placeOfGroup[group]);
          overlap.parts()[--left[group]] = part;
          overlap.values()[left[group]] = column.values()[i];
        }
      }
    }
    return overlaps;
  }
}

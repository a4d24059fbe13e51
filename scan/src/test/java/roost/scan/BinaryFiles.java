package roost.scan;

import static java.util.stream.Collectors.joining;

import java.util.List;
import roost.api.Bytes;
import roost.scan.text.ByteWriter;

/** Writes hard calls in PLINK's and Oxford's formats, in their plainest forms. */
final class BinaryFiles {
  /**
   * @param calls a digit for each sample: its copies of ALT, or 3 for no call
   */
  record Marker(String contig, int position, String id, String ref, String alt, String calls) {
    Marker turnedRound() {
      String opposite = calls.replace('0', 'x').replace('2', '0').replace('x', '2');
      return new Marker(contig, position, id, /* ref= */ alt, /* alt= */ ref, opposite);
    }

    int call(int sample) {
      return calls.charAt(sample) - '0';
    }
  }

  private BinaryFiles() {}

  static String bim(List<Marker> markers) {
    return markers.stream()
        .map(
            m -> "%s %s 0 %d %s %s\n".formatted(m.contig(), m.id(), m.position(), m.alt(), m.ref()))
        .collect(joining());
  }

  static byte[] bed(List<Marker> markers) {
    return packed(new ByteWriter().put(0x6C).put(0x1B).put(1), markers, 3, 2, 0, 1);
  }

  static byte[] pgen(List<Marker> markers, boolean provisional) {
    ByteWriter file = new ByteWriter().put(0x6C).put(0x1B).put(2).putLow(markers.size(), 4);
    file.putLow(markers.getFirst().calls().length(), 4).put(provisional ? 0x80 : 0x40);
    return packed(file, markers, 0, 1, 2, 3);
  }

  private static byte[] packed(ByteWriter file, List<Marker> markers, int... codes) {
    for (Marker marker : markers) {
      byte[] record = new byte[Math.ceilDiv(marker.calls().length(), 4)];
      for (int sample = 0; sample < marker.calls().length(); sample++) {
        record[sample / 4] |= (byte) (codes[marker.call(sample)] << (2 * (sample % 4)));
      }
      file.put(Bytes.of(record));
    }
    return file.view().copy();
  }

  /**
   * @param ids none, for a file that names no samples
   */
  static byte[] bgen(List<Marker> markers, List<String> ids) {
    int samples = markers.getFirst().calls().length();
    ByteWriter names = new ByteWriter();
    if (!ids.isEmpty()) {
      names.putLow(8 + ids.stream().mapToLong(id -> 2L + id.length()).sum(), 4).putLow(samples, 4);
      ids.forEach(id -> putText(names, id, 2));
    }
    ByteWriter file = new ByteWriter().putLow(20L + names.length(), 4).putLow(20, 4);
    file.putLow(markers.size(), 4).putLow(samples, 4).put(Bytes.of("bgen"));
    file.putLow(ids.isEmpty() ? 8 : 0x80000008L, 4).put(names.view());
    for (Marker marker : markers) {
      List.of("", marker.id(), marker.contig()).forEach(text -> putText(file, text, 2));
      file.putLow(marker.position(), 4).putLow(2, 2);
      List.of(marker.ref(), marker.alt()).forEach(allele -> putText(file, allele, 4));
      file.putLow(10 + 3L * samples, 4).putLow(samples, 4).putLow(2, 2).put(2).put(2);
      marker.calls().chars().forEach(call -> file.put(call == '3' ? 130 : 2));
      file.put(0).put(8);
      marker
          .calls()
          .chars()
          .forEach(call -> file.put(call == '0' ? 255 : 0).put(call == '1' ? 255 : 0));
    }
    return file.view().copy();
  }

  private static void putText(ByteWriter out, String text, int lengthBytes) {
    out.putLow(text.length(), lengthBytes).put(Bytes.of(text));
  }
}

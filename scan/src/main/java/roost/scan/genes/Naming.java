package roost.scan.genes;

import java.util.List;
import java.util.stream.Stream;
import roost.api.Bytes;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;
import roost.scan.text.Names;

/**
 * What the files call one variant of one set.
 *
 * @param listedAs is empty if only an annotation names it
 */
record Naming(String place, List<String> listedAs, List<String> annotatedAs) {
  void write(ByteWriter out) {
    out.putSized(Names.bytes(place));
    for (List<String> names : List.of(listedAs, annotatedAs)) {
      out.putVarint(names.size());
      names.forEach(name -> out.putSized(Names.bytes(name)));
    }
  }

  static Naming read(ByteReader in) {
    return new Naming(readText(in), readTexts(in), readTexts(in));
  }

  private static List<String> readTexts(ByteReader in) {
    return Stream.generate(() -> readText(in)).limit(in.getCount()).toList();
  }

  private static String readText(ByteReader in) {
    byte[] text = in.getSized(new Bytes()).copy();
    return Names.raw(text, 0, text.length);
  }
}

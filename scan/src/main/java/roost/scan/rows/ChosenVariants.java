package roost.scan.rows;

import java.io.IOException;
import roost.api.Bytes;
import roost.scan.text.ByteReader;

/** A sink that is offered each variant by its names, and fetches the pieces of a few. */
public interface ChosenVariants extends VariantSink {
  void offer(NamedVariant variant) throws IOException;

  /** Takes a name in its usual spelling. */
  boolean asksFor(String name);

  @Override
  default void goTo(int contig) {}

  @Override
  default void add(int list, ByteReader piece, boolean flipped) {}

  @Override
  default void endVariant(Bytes site, long end, boolean halved) {}

  @Override
  default void repeatedVariant(Bytes site, long end) {}
}

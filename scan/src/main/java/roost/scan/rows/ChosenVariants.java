package roost.scan.rows;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import roost.api.Bytes;
import roost.scan.selection.VariantNames;
import roost.scan.text.ByteReader;

/** Takes a few variants, by their names. The others are never decoded. */
public abstract class ChosenVariants implements VariantSink {
  private record Held(int list, ByteReader piece, boolean flipped) {}

  private final List<Held> held = new ArrayList<>();
  private final WholeCalls calls;

  protected ChosenVariants(WholeCalls calls) {
    this.calls = calls;
  }

  /** Takes a variant's {@link VariantNames#of names}. */
  protected abstract boolean wants(List<String> names) throws IOException;

  /** Ends the variant that was just wanted, whose pieces have been added to these calls. */
  protected abstract void take(WholeCalls added, boolean halved) throws IOException;

  @Override
  public final void goTo(int contig) {}

  @Override
  public final void add(int list, ByteReader piece, boolean flipped) {
    held.add(new Held(list, piece.copy(), flipped));
  }

  @Override
  public final void endVariant(Bytes site, long end, boolean halved) throws IOException {
    if (wants(VariantNames.of(site))) {
      held.forEach(each -> calls.add(each.list(), each.piece(), each.flipped()));
      take(calls, halved);
    }
    held.clear();
  }

  @Override
  public final void repeatedVariant(Bytes site, long end) {}
}

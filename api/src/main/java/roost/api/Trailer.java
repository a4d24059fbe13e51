package roost.api;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** Ends a part that was reduced {@link Pipeline#inPieces in pieces}, as with a file's index. */
@FunctionalInterface
public interface Trailer {
  /**
   * Called only if two or more of the part's pieces wrote bytes to {@link TaskContext#output()}.
   *
   * @param pieces what each of those wrote there, in order
   * @param out takes the bytes that follow the last piece. Roost closes it.
   */
  void append(TaskContext context, List<Split> pieces, OutputStream out) throws IOException;
}

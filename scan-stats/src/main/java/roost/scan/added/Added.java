package roost.scan.added;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;

/**
 * The covariates of a design that were added to a model's, and explain some of its predictions.
 *
 * @param levels whether the design's levels are among them
 */
public record Added(BitSet columns, boolean levels) {
  public boolean isEmpty() {
    return columns.isEmpty() && !levels;
  }

  void write(DataOutput out) throws IOException {
    byte[] bytes = columns.toByteArray();
    out.writeInt(bytes.length);
    out.write(bytes);
    out.writeBoolean(levels);
  }

  static Added read(DataInput in) throws IOException {
    byte[] bytes = new byte[in.readInt()];
    in.readFully(bytes);
    return new Added(BitSet.valueOf(bytes), in.readBoolean());
  }
}

package roost.scan.added;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;

/**
 * The covariates of a design that were added to a model's, and explain some of its predictions.
 *
 * @param heritable those that clearly come from the genotypes, unlike ancestry
 */
public record Added(Places all, Places heritable) {
  /**
   * Some covariates.
   *
   * @param levels whether the design's levels are among them
   */
  public record Places(BitSet columns, boolean levels) {
    public boolean isEmpty() {
      return columns.isEmpty() && !levels;
    }

    private void write(DataOutput out) throws IOException {
      byte[] bytes = columns.toByteArray();
      out.writeInt(bytes.length);
      out.write(bytes);
      out.writeBoolean(levels);
    }

    private static Places read(DataInput in) throws IOException {
      byte[] bytes = new byte[in.readInt()];
      in.readFully(bytes);
      return new Places(BitSet.valueOf(bytes), in.readBoolean());
    }
  }

  public boolean isEmpty() {
    return all.isEmpty();
  }

  void write(DataOutput out) throws IOException {
    all.write(out);
    heritable.write(out);
  }

  static Added read(DataInput in) throws IOException {
    return new Added(Places.read(in), Places.read(in));
  }
}

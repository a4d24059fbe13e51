package roost.scan.added;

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
}

package roost.scan.output;

import java.io.IOException;
import java.util.List;
import roost.api.TaskContext;
import roost.scan.cells.Row;
import roost.scan.cells.Tested;

/** Takes one reducer's rows. */
public interface RowOutput {
  /** Opens a reducer's share of the output. */
  interface Opener {
    RowOutput open(List<Tested> phenotypes, boolean inFolders, TaskContext context)
        throws IOException;
  }

  /** Rows come variant by variant, and for each in the order of the phenotypes. */
  void add(int phenotype, Row row) throws IOException;

  /** Follows each variant's rows, of which there may be none. */
  default void endVariant() throws IOException {}

  default void finish() throws IOException {}
}

package roost.runner.sort;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** Where a sort keeps its spills, by number. */
public interface SpillSpace {
  OutputStream create(int spill) throws IOException;

  InputStream open(int spill) throws IOException;

  /** Does nothing if the spill is gone. */
  void delete(int spill) throws IOException;

  /** Hears that reading a spill back failed, even if the exception is later swallowed. */
  void failed(IOException cause);
}

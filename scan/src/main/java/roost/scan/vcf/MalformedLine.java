package roost.scan.vcf;

import java.io.IOException;

/** What is wrong with the current line. {@link VcfReader} adds the file and the place. */
public final class MalformedLine extends IOException {
  private static final long serialVersionUID = 1;

  public MalformedLine(String cause) {
    super(cause);
  }
}

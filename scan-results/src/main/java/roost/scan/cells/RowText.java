package roost.scan.cells;

import roost.api.Bytes;
import roost.scan.text.ByteWriter;

/** Prints rows. A line ends with a newline, and is valid until the next. Not thread-safe. */
public final class RowText {
  private static final Bytes NA = Bytes.of("NA");

  private static final String LINEAR_HEADER =
      "#CHROM\tPOS\tID\tREF\tALT\tA1\tOBS_CT\tBETA\tSE\tT_STAT\tP\tA1_FREQ\tMAC\tNOTE\tEND";
  private static final String CASE_CONTROL_HEADER =
      LINEAR_HEADER.replace("T_STAT", "Z_STAT") + "\tCASE_CT\tA1_CASE_CT";

  private final ByteWriter text = new ByteWriter();

  /** Without a newline. */
  public static String header(Tested phenotype) {
    return headerWithoutRef(phenotype) + "\t" + Site.REF_COLUMN;
  }

  /** For rows whose REF is {@link Site.Ref#UNRECORDED}. */
  public static String headerWithoutRef(Tested phenotype) {
    return (phenotype.linear() ? LINEAR_HEADER : CASE_CONTROL_HEADER)
        + (phenotype.hasInfo() ? "\t" + Site.INFO_COLUMN : "");
  }

  /** CHROM, POS and P. */
  public Bytes point(Row row) {
    Bytes site = row.site().cells();
    int length = 0;
    for (int tabs = 0; tabs < 2; length++) {
      tabs += site.array()[site.offset() + length] == '\t' ? 1 : 0;
    }
    SixDigits.printFromLog10(row.log10P(), text.clear().put(site.array(), site.offset(), length));
    return text.put('\n').view();
  }

  public Bytes line(Row row) {
    text.clear().put(row.site().cells());
    putCount(row.samples());
    putNumber(row.beta());
    putNumber(row.standardError());
    putNumber(row.statistic());
    if (Double.isNaN(row.log10P())) {
      text.put('\t').put(NA);
    } else {
      SixDigits.printFromLog10(row.log10P(), text.put('\t'));
    }
    putNumber(row.frequency());
    putCount(row.minorCount());
    text.put('\t').put(Bytes.of(row.note()));
    if (row.site().end().isPresent()) {
      text.put('\t').putDecimal(row.site().end().getAsLong());
    } else {
      text.put('\t').put('.');
    }
    if (!row.phenotype().linear()) {
      putCount(row.cases());
      putCount(row.caseCopies());
    }
    if (row.phenotype().hasInfo()) {
      putNumber(row.site().info());
    }
    if (row.site().ref() != Site.Ref.UNRECORDED) {
      text.put('\t').put(row.site().ref().cell().charAt(0));
    }
    return text.put('\n').view();
  }

  private void putNumber(double number) {
    if (Double.isNaN(number)) {
      text.put('\t').put(NA);
    } else {
      SixDigits.print(number, text.put('\t'));
    }
  }

  /** A whole number keeps all its digits. */
  private void putCount(double count) {
    if (count == (long) count) {
      text.put('\t').putDecimal((long) count);
    } else {
      putNumber(count);
    }
  }
}

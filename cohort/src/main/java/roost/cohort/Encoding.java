package roost.cohort;

/** How a file is stored. */
enum Encoding {
  PLAIN(".vcf", 0.5, 4),
  BGZIP_WITH_DEPTH(".vcf.gz", 0.4, 2.2),
  BGZIP(".vcf.gz", 0.1, 0.17);

  final String suffix;

  /** Of a mixed cohort's stored bytes. */
  final double share;

  /** Measured on the night shape. */
  final double storedBytesPerCall;

  Encoding(String suffix, double share, double storedBytesPerCall) {
    this.suffix = suffix;
    this.share = share;
    this.storedBytesPerCall = storedBytesPerCall;
  }
}

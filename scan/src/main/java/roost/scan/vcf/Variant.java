package roost.scan.vcf;

import roost.api.Bytes;

/** One ALT of one record. A view that its maker reuses, so it is valid only until the next. */
public final class Variant implements VcfEvent {
  private final Bytes contig = new Bytes();
  private final Bytes id = new Bytes();
  private final Bytes ref = new Bytes();
  private final Bytes alt = new Bytes();
  long position;
  Genotypes genotypes = new Genotypes();

  public Bytes contig() {
    return contig;
  }

  public long position() {
    return position;
  }

  public Bytes id() {
    return id;
  }

  public Bytes ref() {
    return ref;
  }

  public Bytes alt() {
    return alt;
  }

  public Genotypes genotypes() {
    return genotypes;
  }
}

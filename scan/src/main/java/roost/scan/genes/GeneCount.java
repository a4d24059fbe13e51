package roost.scan.genes;

/** What the gene tests count, each under the name of a counter of the job. */
public enum GeneCount {
  MEMBERS("variants found in sets"),
  UNANNOTATED("variants found in sets without an annotation"),
  NAMES_FOUND("listed names that match a variant"),
  SETS_TESTED("sets with a variant in some mask");

  private final String counter;

  GeneCount(String counter) {
    this.counter = counter;
  }

  public String counter() {
    return counter;
  }
}

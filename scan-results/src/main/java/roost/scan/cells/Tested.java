package roost.scan.cells;

/**
 * A phenotype, as far as its rows show it.
 *
 * @param hasInfo whether they have {@link Site#info}. That is the same for all of a scan's
 */
public record Tested(String name, boolean linear, boolean hasInfo) {
  public Tested(String name, boolean linear) {
    this(name, linear, false);
  }
}

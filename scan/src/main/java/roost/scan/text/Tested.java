package roost.scan.text;

/** A phenotype, as far as its rows show it. */
public record Tested(String name, boolean linear) {}

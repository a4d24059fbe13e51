package roost.scan.table;

import java.util.BitSet;
import java.util.List;
import roost.scan.stats.Model;

/**
 * A phenotype that is ready to be tested.
 *
 * @param present the rows that have a value for it, whether or not they have every covariate
 * @param notes lines for the summary
 */
public record Phenotype(String name, Model model, BitSet present, List<String> notes) {}

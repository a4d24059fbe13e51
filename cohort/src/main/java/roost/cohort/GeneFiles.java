package roost.cohort;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Cuts a cohort's variants into genes, for gene tests. One gene's rare variants have an effect. */
final class GeneFiles {
  private static final String PLANTED = "PLANTED";
  private static final int VARIANTS_PER_GENE = 40;
  private static final int CATEGORY_STREAM = -4;
  private static final String HARMLESS = "synonymous";

  /** The planted variants are too rare to be found one by one. */
  private static final double PLANTED_BELOW = 0.005;

  private static final double EFFECT = 0.6;

  private final Genome genome;
  private final List<List<Integer>> genes = new ArrayList<>();
  private final List<Integer> planted;

  GeneFiles(Genome genome) {
    this.genome = genome;
    IntStream.range(0, genome.variants())
        .boxed()
        .collect(Collectors.groupingBy(variant -> genome.site(variant).contig()))
        .values()
        .forEach(
            contig ->
                contig.stream()
                    .gather(Gatherers.windowFixed(VARIANTS_PER_GENE))
                    .forEach(genes::add));
    planted =
        genes.stream().max(Comparator.comparingInt(gene -> harmful(gene).size())).orElseThrow();
  }

  private String categoryOf(int variant) {
    double draw = genome.random(variant, CATEGORY_STREAM).nextDouble();
    return draw < 0.15 ? "LoF" : draw < 0.7 ? "missense" : HARMLESS;
  }

  private List<Integer> harmful(List<Integer> gene) {
    return gene.stream()
        .filter(variant -> genome.site(variant).frequency() < PLANTED_BELOW)
        .filter(variant -> !categoryOf(variant).equals(HARMLESS))
        .toList();
  }

  /** Adds what the planted gene does to each sample. */
  void addEffects(Night night, double[] effects) {
    for (int variant : harmful(planted)) {
      byte[] calls = genome.calls(variant, night);
      for (int i = 0; i < effects.length; i++) {
        effects[i] += calls[i] == Genome.MISSING ? 0 : calls[i] * EFFECT;
      }
    }
  }

  void write(Path dir) throws IOException {
    List<String> sets = new ArrayList<>();
    List<String> annotations = new ArrayList<>();
    for (List<Integer> gene : genes) {
      String name = gene.equals(planted) ? PLANTED : "GENE" + (sets.size() + 1);
      List<Genome.Site> sites = gene.stream().map(genome::site).toList();
      String ids = sites.stream().map(Genome.Site::id).collect(Collectors.joining(","));
      sets.add(
          name + " " + sites.getFirst().contig() + " " + sites.getFirst().position() + " " + ids);
      gene.forEach(
          variant ->
              annotations.add(genome.site(variant).id() + " " + name + " " + categoryOf(variant)));
    }
    Files.write(dir.resolve("sets.txt"), sets);
    Files.write(dir.resolve("annotations.txt"), annotations);
    Files.write(dir.resolve("masks.txt"), List.of("M1 LoF", "M2 LoF,missense"));
  }
}

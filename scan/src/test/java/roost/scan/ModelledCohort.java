package roost.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.scan.BinaryFiles.Marker;
import roost.scan.MemoryJob.Plan;
import roost.scan.table.PredictionList;

/** Sibships of several ancestries, with enough people for a model to predict well. */
final class ModelledCohort {
  static final int CONTIGS = 6;

  final Random random;
  final int people;
  final double[] ancestry;
  final List<double[]> variants = new ArrayList<>();
  final Map<String, double[]> columns = new LinkedHashMap<>();

  private final Path folder;
  private final SortedMap<String, byte[]> files = new TreeMap<>();

  /** Takes the most by which an allele's frequency differs between two ancestries. */
  ModelledCohort(
      Random random,
      int people,
      int count,
      int siblings,
      int ancestries,
      double apart,
      Path folder) {
    this(random, people, count, siblings, ancestries, apart, 1, folder);
  }

  /** Also takes how many adjoining variants are linked. */
  ModelledCohort(
      Random random,
      int people,
      int count,
      int siblings,
      int ancestries,
      double apart,
      int linked,
      Path folder) {
    this.random = random;
    this.people = people;
    this.folder = folder;
    ancestry = each(i -> i / siblings % (ancestries + 1) % ancestries);
    List<Marker> markers = new ArrayList<>();
    for (int variant = 0; variant < count; variant++) {
      double usual = random.nextDouble(0.3, 0.7);
      variants.add(
          inherited(
              siblings, random.doubles(ancestries).map(u -> usual + apart * (u - 0.5)).toArray()));
      for (int i = 0; variant % linked > 0 && i < people; i++) {
        if (random.nextInt(5) > 0) {
          variants.getLast()[i] = variants.get(variant - variant % linked)[i];
        }
      }
      StringBuilder calls = new StringBuilder();
      Arrays.stream(variants.getLast())
          .forEach(g -> calls.append(random.nextInt(100) == 0 ? 3 : (int) g));
      String contig = Integer.toString(1 + variant * CONTIGS / count);
      markers.add(new Marker(contig, variant + 1, "v" + variant, "A", "C", calls.toString()));
    }
    files.put("a.bed", BinaryFiles.bed(markers));
    files.put("a.bim", BinaryFiles.bim(markers).getBytes(UTF_8));
    String samples =
        IntStream.range(0, people).mapToObj("0 S%d 0 0 0 -9\n"::formatted).collect(joining());
    files.put("a.fam", samples.getBytes(UTF_8));
  }

  private double[] inherited(int siblings, double[] frequencies) {
    int[] ofParents = new int[4];
    return each(
        i -> {
          if (i % siblings == 0) {
            double own = frequencies[(int) ancestry[i]];
            Arrays.setAll(ofParents, _ -> random.nextDouble() < own ? 1 : 0);
          }
          return ofParents[random.nextInt(2)] + ofParents[2 + random.nextInt(2)];
        });
  }

  double[] each(IntToDoubleFunction value) {
    return IntStream.range(0, people).mapToDouble(value).toArray();
  }

  double[] column(String name, IntToDoubleFunction value) {
    return columns.computeIfAbsent(name, _ -> each(value));
  }

  /** The sum of some variants' copies, with a mean of 0 and a variance of 1 in each ancestry. */
  double[] score(int[] loci) {
    double[] sum = each(i -> Arrays.stream(loci).mapToDouble(j -> variants.get(j)[i]).sum());
    double[] means = new double[1 + (int) Arrays.stream(ancestry).max().orElseThrow()];
    Arrays.setAll(
        means,
        own ->
            IntStream.range(0, people)
                .filter(i -> ancestry[i] == own)
                .mapToDouble(i -> sum[i])
                .average()
                .orElseThrow());
    return each(i -> (sum[i] - means[(int) ancestry[i]]) / Math.sqrt(0.45 * loci.length));
  }

  /** Its rows are shuffled anew each time. */
  private Path table() throws IOException {
    StringBuilder text = new StringBuilder("IID " + String.join(" ", columns.keySet()) + "\n");
    for (int i : random.ints(0, people).distinct().limit(people).toArray()) {
      text.append('S').append(i);
      columns.values().forEach(values -> text.append(' ').append((float) values[i]));
      text.append('\n');
    }
    return Files.writeString(folder.resolve("pheno.tsv"), text);
  }

  private static String flags(List<String> phenotypes, String covariates) {
    return "--pheno-name %s --covar-name %s".formatted(String.join(",", phenotypes), covariates);
  }

  PredictionList fit(List<String> phenotypes, String covariates) throws IOException {
    List<String> args =
        Scans.options(flags(phenotypes, covariates) + " --min-maf 0.01 --max-missing 0.1").toArgs();
    MemoryJob job = MemoryJob.run(new FitJob(), args, table(), files, Plan.SIMPLE);
    for (String name : job.names()) {
      Files.write(folder.resolve(name), job.bytes(name));
    }
    return PredictionList.ofModel(
        folder.resolve("pred.list").toString(), job.file("pred.list"), phenotypes);
  }

  /** Further flags may follow the covariates. */
  MemoryJob scan(List<String> phenotypes, String covariates, @Nullable PredictionList model)
      throws IOException {
    String flags = flags(phenotypes, covariates);
    ScanOptions options = model == null ? Scans.options(flags) : Scans.options(flags, model);
    return MemoryJob.run(options, table(), files, Plan.SIMPLE);
  }
}

package roost.scan.rows;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import roost.scan.cells.Row;

/** A study that nobody chose: its size, groups, spreads and wild values all come from a seed. */
final class DrawnStudy {
  /** How the covariates mark a group. Only a term of its own fits its mean. */
  enum Mark {
    TERM,
    RANGE,
    TWO_COVARIATES
  }

  /** Some people whom one covariate marks, or two together. */
  @SuppressWarnings("ArrayRecordComponent")
  record Group(String name, int[] members, Mark mark) {
    boolean takesTwo() {
      return mark == Mark.TWO_COVARIATES;
    }

    @Override
    public String toString() {
      return "%s (%d)".formatted(name, members.length);
    }
  }

  final Random random;
  final int people;
  final List<Group> groups = new ArrayList<>();

  private final Map<String, double[]> numbers = new LinkedHashMap<>();
  private final Map<String, double[]> categories = new LinkedHashMap<>();
  private final Map<String, double[]> phenotypes = new LinkedHashMap<>();
  private final double[] mean;

  /** How each uneven phenotype was made. */
  final Map<String, String> story = new LinkedHashMap<>();

  DrawnStudy(long seed, int mostPeople) {
    random = new Random(new Random(seed).longs(2).sum());
    people = (int) logUniform(mostPeople / 5.0, mostPeople);
    double[] age = number("AGE", _ -> random.nextInt(400, 700) / 10.0);
    double[] sex = number("SEX", _ -> random.nextInt(1, 3));
    double[] lab = category("LAB", random.nextInt(3, 13));
    double[] site = category("SITE", (int) logUniform(13, Math.min(900, people / 60.0)));
    boolean[] marked = some(logUniform(30, 300));
    boolean[] far = some(logUniform(60, people / 5.0));
    boolean[] amid = some(logUniform(100, people / 10.0));
    number("MARKED", i -> marked[i] ? 1 : 0);
    number("PC1", i -> random.nextGaussian() + (far[i] ? 30 : 0));
    number("PC2", i -> random.nextGaussian() + (amid[i] ? 0 : random.nextInt(3) == 0 ? -12 : 12));
    number("PC3", _ -> random.nextGaussian());
    mean = each(i -> (age[i] - 55) / 20 + sex[i] / 2 + Math.sin(site[i]) / 4);
    group("the first row's laboratory", Mark.TERM, i -> lab[i] == lab[0]);
    group("a site", Mark.TERM, i -> site[i] == site[1]);
    group("the marked", Mark.TERM, i -> marked[i]);
    group("a far cluster", Mark.TERM, i -> far[i]);
    group("a cluster amid others", Mark.RANGE, i -> amid[i]);
    group("the oldest", Mark.RANGE, i -> age[i] >= 68);
    group("a laboratory's men", Mark.TWO_COVARIATES, i -> lab[i] == lab[2] && sex[i] == 1);
    group("a laboratory's young", Mark.TWO_COVARIATES, i -> lab[i] == lab[3] && age[i] < 48);
  }

  double logUniform(double low, double high) {
    return low * Math.pow(high / low, random.nextDouble());
  }

  double[] each(IntToDoubleFunction value) {
    return IntStream.range(0, people).mapToDouble(value).toArray();
  }

  private double[] number(String name, IntToDoubleFunction value) {
    return numbers.computeIfAbsent(name, _ -> each(value));
  }

  /** Levels differ in size, by up to about tenfold. */
  private double[] category(String name, int levels) {
    return categories.computeIfAbsent(
        name, _ -> each(_ -> (int) (levels * Math.pow(random.nextDouble(), 1.5))));
  }

  private boolean[] some(double count) {
    boolean[] chosen = new boolean[people];
    Arrays.stream(pick(everyone(), (int) count)).forEach(i -> chosen[i] = true);
    return chosen;
  }

  int[] everyone() {
    return IntStream.range(0, people).toArray();
  }

  int[] pick(int[] among, int count) {
    return random.ints(0, among.length).distinct().limit(count).map(i -> among[i]).toArray();
  }

  private void group(String name, Mark mark, IntPredicate member) {
    int[] members = IntStream.range(0, people).filter(member).toArray();
    if (members.length >= 30) {
      groups.add(new Group(name, members, mark));
    }
  }

  /** Takes what the covariates leave of each person's value. */
  void phenotype(String name, IntToDoubleFunction residual) {
    phenotypes.put(name, each(i -> mean[i] + residual.applyAsDouble(i)));
  }

  /** They have any shape, and groups that spread more or have wild values. */
  void addUnevenPhenotypes(int count) {
    IntStream.range(0, count).forEach(number -> addUneven("Y" + number));
  }

  /** A normal one, but for 8 to 24 values in one group. They have both signs. */
  void addWildPhenotype(Group group) {
    String name = "W" + phenotypes.size();
    double[] noise = each(_ -> random.nextGaussian());
    int[] wild = pick(group.members, 2 * random.nextInt(4, 13));
    double size = logUniform(6, 40);
    for (int i = 0; i < wild.length; i++) {
      noise[wild[i]] = (i % 2 == 0 ? size : -size) * random.nextDouble(0.9, 1.1);
    }
    story.put(name, "%d values of %.0f in %s".formatted(wild.length, size, group));
    phenotype(name, i -> noise[i]);
  }

  private void addUneven(String name) {
    List<UglyTrait> shapes =
        List.of(UglyTrait.LOG_NORMAL, UglyTrait.MOSTLY_ZERO, UglyTrait.LONG_TAILED);
    int shape = random.nextInt(2 * shapes.size());
    double[] noise =
        each(
            _ ->
                shape < shapes.size()
                    ? shapes.get(shape).draw(random, 0, false)
                    : random.nextGaussian());
    double centre = Arrays.stream(noise).average().orElseThrow();
    double growth = random.nextInt(3) == 0 ? random.nextDouble(0.5) : 0;
    Arrays.setAll(noise, i -> (noise[i] - centre) * Math.exp(growth * mean[i]));
    double deviation = Math.sqrt(Regression.dot(noise, noise) / people);
    double uneven = random.nextDouble(0.6);
    story.put(name, "%s: shape %d, growth %.1f".formatted(name, shape, growth));
    for (Group group : groups) {
      if (random.nextDouble() < uneven) {
        double times = random.nextDouble(1.7, 3);
        Arrays.stream(group.members).forEach(i -> noise[i] *= times);
        story.merge(name, "; %.1f times in %s".formatted(times, group), String::concat);
      } else if (random.nextDouble() < uneven / 2) {
        // Of both signs, since a group with another mean is no null.
        int[] two = pick(group.members, 2);
        noise[two[0]] = deviation * logUniform(10, 60);
        noise[two[1]] = -noise[two[0]];
        story.merge(name, "; wild in " + group, String::concat);
      }
    }
    double missing = random.nextBoolean() ? 0 : random.nextDouble(0.25);
    phenotype(name, i -> random.nextDouble() < missing ? Double.NaN : noise[i]);
  }

  /**
   * Each phenotype's rows, for variants that are given by their carriers.
   *
   * @param order the person in each row of the table, and in each column of the genotypes
   */
  Map<String, List<Row>> scan(List<int[]> variants, int[] order, Path folder) throws IOException {
    Cohort cohort = new Cohort(people, 0);
    numbers.forEach((name, values) -> cohort.covariate(name, row -> values[order[row]]));
    categories.forEach((name, values) -> cohort.category(name, row -> values[order[row]]));
    phenotypes.forEach((name, values) -> cohort.phenotype(name, row -> values[order[row]]));
    int[] columns = new int[people];
    IntStream.range(0, people).forEach(row -> columns[order[row]] = row);
    Iterator<int[]> next = variants.iterator();
    Map<String, List<Row>> rows = new LinkedHashMap<>();
    new StreamedScan(cohort, folder)
        .run(
            variants.size(),
            genotypes ->
                Arrays.stream(next.next()).forEach(i -> genotypes.setCopies(columns[i], 1)),
            row -> rows.computeIfAbsent(row.phenotype().name(), _ -> new ArrayList<>()).add(row));
    return rows;
  }
}

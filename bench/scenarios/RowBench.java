import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedOutputStream;
import roost.api.Bytes;
import roost.api.TaskContext;
import roost.cohort.People;
import roost.scan.genotype.GenotypeEncoder;
import roost.scan.genotype.Genotypes;
import roost.scan.genotype.Units;
import roost.scan.output.Format;
import roost.scan.rows.Budget;
import roost.scan.rows.RowFilters;
import roost.scan.rows.RowTally;
import roost.scan.rows.RowWriter;
import roost.scan.rows.Study;
import roost.scan.table.MissingCodes;
import roost.scan.table.SampleChoice;
import roost.scan.table.Table;
import roost.scan.table.TableOptions;
import roost.scan.table.TableRoom;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;
import roost.scan.vcf.Variant;

/**
 * Times a reducer's rows at 500,000 samples, from coded pieces in memory to text. Its arguments are
 * a folder, a {@link Design}, the numbers of diseases and of linear phenotypes, and then any number
 * of CALLING:VARIANTS, or CALLING:VARIANTS:FREQUENCY:RATIO for alleles that are so many times as
 * common in the first disease's cases.
 */
final class RowBench {
  static final int SAMPLES = Integer.getInteger("samples", 500_000);
  static final int BATCH = 1000;

  /** With -Dmerged=true one file has all batches, and no calls for those that lack a variant. -Dfile=5000 gives each file five. */
  static final int FILE = Boolean.getBoolean("merged") ? SAMPLES : Integer.getInteger("file", BATCH);

  /** With -Dcases=0.1, each disease has a tenth of its usual cases. The first has 3% of samples. */
  static final double CASES = Double.parseDouble(System.getProperty("cases", "1"));

  /** With -Down=true every other batch lists only its own sites, also for the real night's calls. */
  static final boolean OWN_SITES = Boolean.getBoolean("own");

  static final int COVARIATES = 20;
  static final int PASSES = Integer.getInteger("passes", 4);
  static final Format FORMAT = Format.valueOf(System.getProperty("format", "TSV"));

  /** The linear phenotypes' shape, by -Dtrait. The last one's spread grows with its mean. */
  enum Trait {
    NORMAL,
    LOG_NORMAL,
    GROWING
  }

  static final Trait TRAIT = Trait.valueOf(System.getProperty("trait", "NORMAL"));

  /** The covariates, of which there are 20 unless it says otherwise. */
  enum Design {
    /** Sex, and normal ones. */
    PLAIN,
    /** With one far value. */
    OUTLIER,
    /** With 400 levels too. */
    LEVELS,
    /** 12 plain ones, and an indicator for each of 29 small batches. */
    BATCHES,
    /** The generator's {@link People}, who also shape the phenotypes, alleles and missing calls. */
    REAL
  }

  /** The variants. All but the first have 20 copies or more. */
  enum Calling {
    ALL,
    USUAL,
    /** Up to 70% of the first disease's cases have no call. */
    STATUS,
    /** Only two batches list them. */
    CLINIC,
    /** Half of the calls are missing. */
    HALF,
    Y,
    DOSAGES,
    /**
     * The real night's calls, which every batch lists: 25 to 1,000 copies, up to 1%, more, and the
     * night's mix of those. From 0.1% on, they are commoner in a sixth of the samples.
     */
    RARE,
    UNCOMMON,
    COMMON,
    NIGHT,
    /** Dosages of rare alleles, of which a fifth are not 0. */
    VAGUE,
    /** The imputed night's 8-bit dosages: the rare ones, of which 2% are not 0, and its mix. */
    SPARSE,
    IMPUTED;

    boolean isJoint() {
      return compareTo(RARE) >= 0;
    }
  }

  record Piece(int file, byte[] bytes) {}

  final SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
  final boolean[] isFirstCase = new boolean[SAMPLES];
  final boolean[] isMinority = new boolean[SAMPLES];
  final boolean[] isMale = new boolean[SAMPLES];
  final Map<String, CRC32> digests = new TreeMap<>();

  final People people = new People(Long.getLong("seed", 1));

  Design design;
  List<People.ByAncestry> shifts;
  double chosenFrequency;
  double ratio;

  void main(String[] args) throws IOException {
    Path folder = Files.createDirectories(Path.of(args[0]));
    design = Design.valueOf(args[1].toUpperCase(Locale.ROOT));
    Table table = table(folder, Integer.parseInt(args[2]), Integer.parseInt(args[3]));
    List<int[]> lists =
        IntStream.range(0, SAMPLES / FILE)
            .mapToObj(file -> IntStream.range(file * FILE, (file + 1) * FILE).toArray())
            .toList();
    TaskContext context = context(folder);
    double start = cpuSeconds();
    // With -Dmachine=16, in GiB, a real worker's models stay on the heap.
    Study study = Study.build(table, lists, new Budget(2L << 30, Long.getLong("machine", 4) << 30), context);
    System.out.printf("Study: %.1f core-seconds%n", cpuSeconds() - start);
    for (String run : Arrays.asList(args).subList(4, args.length)) {
      String[] parts = run.toUpperCase(Locale.ROOT).split(":");
      chosenFrequency = parts.length > 2 ? Double.parseDouble(parts[2]) : 0;
      ratio = parts.length > 3 ? Double.parseDouble(parts[3]) : 1;
      time(study, table, context, Calling.valueOf(parts[0]), Integer.parseInt(parts[1]));
    }
  }

  void time(Study study, Table table, TaskContext context, Calling calling, int count)
      throws IOException {
    List<List<Piece>> variants =
        IntStream.range(0, count).parallel().mapToObj(number -> variant(calling, number)).toList();
    int phenotypes = table.phenotypes().size();
    ByteWriter note = new ByteWriter();
    System.out.printf("%s, us a row:", calling);
    for (int pass = 0; pass < PASSES; pass++) {
      digests.clear();
      double start = cpuSeconds();
      RowWriter rows = new RowWriter(study, RowFilters.NONE, FORMAT, context);
      for (int i = 0; i < count; i++) {
        for (Piece piece : variants.get(i)) {
          rows.add(piece.file(), new ByteReader().open(piece.bytes(), 0), false);
        }
        rows.endVariant(Bytes.of("1\t" + i + "\t.\tA\tC\tC"), Variant.NO_END, false);
      }
      rows.finish(note.clear());
      System.out.printf(" %.1f", 1e6 * (cpuSeconds() - start) / count / phenotypes);
    }
    RowTally tally = new RowTally(phenotypes);
    tally.add(new ByteReader().open(note.view()));
    Map<String, Long> counts = new TreeMap<>();
    for (int i = 0; i < phenotypes; i++) {
      tally.counts(i).forEach((label, rows) -> counts.merge(label, rows, Long::sum));
    }
    long digest = digests.values().stream().mapToLong(CRC32::getValue).sum();
    System.out.printf("; digest %x; %s%n", digest, counts);
  }

  Table table(Path folder, int diseases, int linear) throws IOException {
    shifts = IntStream.range(0, diseases + linear).mapToObj(people::shifts).toList();
    List<String> phenotypes = Stream.concat(names("CASE", diseases), names("Y", linear)).toList();
    List<String> levels = design == Design.LEVELS ? List.of("PLATE") : List.of();
    List<String> covariates =
        Stream.concat(names("C", design == Design.BATCHES ? 41 : COVARIATES), levels.stream()).toList();
    Path file = Files.createTempFile(folder, "table", ".tsv");
    try (Writer out = Files.newBufferedWriter(file)) {
      out.write("IID\t%s\t%s\n".formatted(String.join("\t", covariates), String.join("\t", phenotypes)));
      for (int sample = 0; sample < SAMPLES; sample++) {
        out.append(line(sample, diseases, linear));
      }
    }
    TableOptions options =
        new TableOptions(
            "table",
            null,
            phenotypes,
            covariates,
            levels,
            TableOptions.ZeroOneTwo.UNKNOWN,
            new MissingCodes(
                List.of(), Stream.concat(phenotypes.stream(), covariates.stream()).toList(), true),
            SampleChoice.ALL,
            false,
            null);
    Table table = Table.read(List.of(file), options, folder, TableRoom.AMPLE);
    Files.delete(file);
    return table;
  }

  StringBuilder line(int sample, int diseases, int linear) {
    StringBuilder line = new StringBuilder("S").append(sample);
    boolean real = design == Design.REAL;
    isMale[sample] = real ? people.covariate(sample, People.SEX) > 0 : random.nextBoolean();
    double risk = 0;
    for (int j = 1; j <= (design == Design.BATCHES ? 12 : COVARIATES); j++) {
      double value = real ? people.covariate(sample, j) : j != 2 ? random.nextGaussian() : isMale[sample] ? 1 : -1;
      risk += real ? value * People.effect(j) : value / j;
      isMinority[sample] |= j == 3 && value > 1;
      boolean far = design == Design.OUTLIER && sample == BATCH && j == COVARIATES;
      line.append('\t').append(Math.round(1000 * (far ? 1000 : value)));
    }
    if (design == Design.LEVELS) {
      line.append('\t').append(random.nextInt(400));
    }
    if (design == Design.BATCHES) {
      int batch = random.nextInt(200);
      IntStream.range(0, 29).forEach(j -> line.append(j == batch ? "\t1" : "\t0"));
    }
    double odds = CASES * Math.exp(risk / 2 - 0.2);
    for (int i = 0; i < diseases; i++) {
      double own = odds * 0.43 * Math.exp(-0.268 * ((10 + 13 * i) % 21));
      own *= real ? Math.exp(shifts.get(i).of(sample) + people.ofPatient(i, sample)) : 1;
      boolean isCase = random.nextDouble() < own / (1 + own);
      isFirstCase[sample] |= i == 0 && isCase;
      boolean lacks = random.nextDouble() < 0.03 || (i % 10 == 9 && isMale[sample]);
      line.append(lacks ? "\tNA" : isCase ? "\t2" : "\t1");
    }
    for (int i = 0; i < linear; i++) {
      double noise = random.nextGaussian();
      double measured = real ? People.measured(i, risk + shifts.get(diseases + i).of(sample), noise) : trait(risk, noise);
      long value = Math.round(1000 * (100 + measured));
      line.append('\t').append(random.nextDouble() < 0.03 ? "NA" : value);
    }
    return line.append('\n');
  }

  static double trait(double risk, double noise) {
    return switch (TRAIT) {
      case NORMAL -> risk + noise;
      case LOG_NORMAL -> risk + Math.exp(noise);
      case GROWING -> Math.exp(risk / 4 + noise);
    };
  }

  static Stream<String> names(String prefix, int count) {
    return IntStream.rangeClosed(1, count).mapToObj(i -> prefix + i);
  }

  /** Any few of them cover the spectrum of the generator's genomes evenly. */
  static double frequency(Calling calling, int number) {
    double even = (number + 0.5) * 0.6180339887 % 1;
    return switch (calling) {
      case RARE -> 1 / Math.pow(0.2 - 0.1684 * even, 2) / (2 * SAMPLES);
      case UNCOMMON, VAGUE -> 0.001 * Math.pow(10, even);
      case COMMON -> 0.01 * Math.pow(50, even);
      case NIGHT -> frequency(even < 0.89 ? Calling.RARE : even < 0.94 ? Calling.UNCOMMON : Calling.COMMON, 7919 * number);
      case SPARSE -> (104 + 896 * even * even * even) / (2 * SAMPLES);
      case IMPUTED -> frequency(even < 0.74 ? Calling.SPARSE : even < 0.86 ? Calling.UNCOMMON : Calling.COMMON, 7919 * number);
      default -> ofGenomes(calling, number);
    };
  }

  static double ofGenomes(Calling calling, int number) {
    double from = calling == Calling.ALL ? 0 : calling == Calling.DOSAGES ? 0.97 : 0.826;
    double draw = from + (1 - from) * ((number + 0.5) * 0.6180339887 % 1);
    double root = 0.7071 - 0.6971 * (draw - 0.5) / 0.47;
    double copies = draw < 0.5 ? 1 : 1 / (root * root);
    int samples = calling == Calling.CLINIC ? 2 * BATCH : SAMPLES;
    return draw >= 0.97
        ? 0.01 * Math.pow(50, (draw - 0.97) / 0.03)
        : Math.min(0.5, copies / (2 * samples));
  }

  List<Piece> variant(Calling calling, int number) {
    SplittableRandom own = new SplittableRandom(number).split();
    boolean clinic = calling == Calling.CLINIC;
    int first = clinic ? own.nextInt(SAMPLES / BATCH - 1) * BATCH : 0;
    byte[] copies = new byte[clinic ? 2 * BATCH : SAMPLES];
    double frequency = chosenFrequency > 0 ? chosenFrequency : frequency(calling, number);
    People.ByAncestry among = design == Design.REAL ? people.frequencies(frequency, own) : null;
    double highest = among == null ? 0 : among.highest();
    for (long left = Math.round(frequency * 2 * copies.length); left > 0; ) {
      int sample = own.nextInt(copies.length);
      if (ratio > 1 && !isFirstCase[first + sample] && own.nextDouble(ratio) > 1) {
        continue;
      }
      if (among != null
          ? own.nextDouble(highest) > among.of(first + sample)
          : calling.isJoint() && frequency >= 0.001 && !isMinority[sample] && own.nextInt(5) < 2) {
        continue;
      }
      int gained = own.nextInt(2) >= copies[sample] ? 1 : 0;
      copies[sample] += gained;
      left -= gained;
    }
    double ofCases = calling == Calling.STATUS ? own.nextDouble(0.7) : 0;
    double ofPatients = design == Design.REAL ? People.failedPatients(own) : 0;
    List<Piece> pieces = new ArrayList<>();
    Genotypes genotypes = new Genotypes();
    GenotypeEncoder encoder = new GenotypeEncoder();
    for (int start = 0; start < SAMPLES; start += FILE) {
      genotypes.reset(FILE);
      boolean listed = false;
      for (int column = 0; column < FILE; column += BATCH) {
        int from = start + column - first;
        boolean typed = from >= 0 && from < copies.length;
        byte[] calls = typed ? Arrays.copyOfRange(copies, from, from + BATCH) : new byte[BATCH];
        if (typed && (clinic || (calling.isJoint() && !OWN_SITES) || from / BATCH % 2 == 0 || !Arrays.equals(calls, new byte[BATCH]))) {
          if (calling == Calling.SPARSE || calling == Calling.IMPUTED) {
            blur(genotypes.useDosages(), column, calls, frequency, own);
          } else {
            fill(genotypes, calling, start + column, calls, ofCases, ofPatients, own);
          }
          listed = true;
        } else {
          IntStream.range(column, column + BATCH).forEach(genotypes::setMissing);
        }
      }
      if (listed) {
        ByteWriter out = new ByteWriter();
        encoder.encode(genotypes, out);
        pieces.add(new Piece(start / FILE, out.putLong(0).view().copy()));
      }
    }
    return pieces;
  }

  /** As the generator's imputation does. */
  static void blur(char[] units, int column, byte[] calls, double frequency, SplittableRandom own) {
    double inDoubt = frequency < 0.001 ? 0.02 : frequency < 0.01 ? 0.2 : frequency < 0.1 ? 0.95 : 0.15;
    for (int i = 0; i < BATCH; i++) {
      double tail = own.nextDouble() < inDoubt ? own.nextExponential() : -1;
      int doubt = tail < 0 ? 0 : (int) Math.min(120, 1 + (inDoubt > 0.5 ? 3.5 : 1) * tail * tail);
      doubt = calls[i] > 0 && frequency < 0.01 ? own.nextInt(120) : doubt;
      units[column + i] = Units.of(Math.abs(calls[i] - doubt / 255.0));
    }
  }

  void fill(
      Genotypes into, Calling calling, int first, byte[] calls, double ofCases, double ofPatients, SplittableRandom own) {
    int column = first % FILE;
    if (calling == Calling.DOSAGES || calling == Calling.VAGUE) {
      char[] units = into.useDosages();
      for (int i = 0; i < BATCH; i++) {
        int doubt = calling == Calling.DOSAGES ? own.nextInt(1, 90) : own.nextInt(5) == 0 ? 4 : 0;
        units[column + i] = Units.of(Math.abs(calls[i] - doubt / 1000.0));
      }
      return;
    }
    for (int i = 0; i < BATCH; i++) {
      if (calls[i] > 0) {
        into.setCopies(column + i, calls[i]);
      }
      if ((calling == Calling.Y && !isMale[first + i])
          || (calling == Calling.HALF && own.nextBoolean())
          || (ofPatients > 0 && people.isPatient(first + i) && own.nextDouble() < ofPatients)
          || (ofCases > 0 && isFirstCase[first + i] && own.nextDouble() < ofCases)) {
        into.takeAsMissing(column + i);
      }
    }
    for (int i = 0; i < (calling.isJoint() ? 15 : 20); i++) {
      into.takeAsMissing(column + own.nextInt(BATCH));
    }
  }

  TaskContext context(Path folder) {
    return (TaskContext)
        Proxy.newProxyInstance(
            TaskContext.class.getClassLoader(),
            new Class<?>[] {TaskContext.class},
            (proxy, method, args) ->
                switch (method.getName()) {
                  case "startsPart" -> true;
                  case "isFragment" -> false;
                  case "task" -> 0;
                  case "heap" -> InvocationHandler.invokeDefault(proxy, method, args);
                  case "settingUp" -> ((TaskContext.Builder<?>) args[0]).build();
                  case "workFolder" -> folder;
                  case "output" ->
                      new CheckedOutputStream(
                          OutputStream.nullOutputStream(),
                          digests.computeIfAbsent(Arrays.toString(args), _ -> new CRC32()));
                  default -> null;
                });
  }

  static double cpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1e9;
  }
}

package roost.scan.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.api.Bytes;
import roost.scan.cells.IdChoice;
import roost.scan.cells.Row;
import roost.scan.cells.RowText;
import roost.scan.cells.Site;
import roost.scan.cells.Tested;
import roost.scan.parquet.Footers;
import roost.scan.parquet.ResultWriter;
import roost.scan.support.RegionText;
import roost.scan.support.StoredFile;

/** The same rows, as text and as Parquet, give the same answers. */
class FormatsTest {
  private static final List<String> CONTIGS = List.of("2", "10", "X", "MT", "GL1", "KI2", "é");
  private static final List<Tested> THREE =
      List.of(new Tested("A b", true), new Tested("B%", false), new Tested("Cé", true));

  private final Random random = new Random(1);
  private final AtomicLong read = new AtomicLong();

  @ParameterizedTest
  @CsvSource({
    "'',21000",
    "10:500-500,3",
    "chrM X:1-10 X:5-20,3060",
    "KI2:990-2000 2:1-1,36",
    "é:1000-1000,3",
    "5,0",
    "zz,0"
  })
  void aRegionGivesItsRowsInBothFormats(String regions, int rows) throws IOException {
    List<List<Row>> variants = variants(1000);
    Query query =
        new Query(RegionText.spans(regions.isEmpty() ? List.of() : List.of(regions.split(" "))), 1);
    List<String> expected = lines(text(variants), query);

    assertThat(expected)
        .hasSize(1 + rows)
        .allMatch(line -> line.split("\t", -1).length == 19)
        .allMatch(line -> line.matches(".*\t(PROVISIONAL_REF|Y|N)"));
    assertThat(lines(parquet(variants, 9), query)).isEqualTo(expected);
  }

  @Test
  void aLimitOnPIncludesThePrintedValue() throws IOException {
    List<List<Row>> variants = variants(1000);
    ScanResult text = text(variants);
    ScanResult parquet = parquet(variants, 4);
    List<BigDecimal> printed =
        lines(text, Query.ALL).stream()
            .map(line -> PrintedRows.cell(line, 11))
            .filter(p -> !p.matches("P|NA"))
            .map(BigDecimal::new)
            .toList();
    for (BigDecimal limit :
        printed.stream()
            .filter(p -> p.doubleValue() > 1e-300 && p.doubleValue() < 1)
            .limit(10)
            .toList()) {
      Query query = new Query(Query.ALL.spans(), limit.doubleValue());
      assertThat(lines(parquet, query))
          .isEqualTo(lines(text, query))
          .hasSize(1 + (int) printed.stream().filter(p -> p.compareTo(limit) <= 0).count());
    }
  }

  @Test
  void aRegionMayStartOnAnyPageOfItsGroup() throws IOException {
    List<List<Row>> variants = variants(30_000).subList(0, 30_000);
    ScanResult text = text(variants);
    ScanResult parquet = parquet(variants, 1);
    for (int first : List.of(1, 6666, 6667, 6668, 10_000, 16_667, 30_000)) {
      Query query = new Query(RegionText.spans(List.of("2:%d-%d".formatted(first, first + 1))), 1);
      assertThat(lines(parquet, query)).hasSizeGreaterThan(3).isEqualTo(lines(text, query));
    }
  }

  @Test
  void oneVariantCostsASmallShareOfTheBytes() throws IOException {
    List<List<Row>> variants = variants(20_000);
    Query one = new Query(RegionText.spans(List.of("X:77-77")), 1);
    for (ScanResult result : List.of(text(variants), parquet(variants, 40))) {
      read.set(0);
      result.read(result.phenotypes(), Query.ALL, (_, _) -> {});
      long all = read.getAndSet(0);
      assertThat(lines(result, one)).hasSize(4);
      assertThat(read.get()).isLessThan(all / 20);
    }
  }

  @Test
  void anIdIsFoundInBothFormatsAndParquetReadsLittleElse() throws IOException {
    List<List<Row>> variants = variants(3000);
    Query query = new Query(Query.ALL.spans(), 1, IdChoice.of(List.of("rs77", "rs20000", "rs")));
    List<String> expected = lines(text(variants), query);
    ScanResult parquet = parquet(variants, 20);
    read.set(0);
    parquet.read(parquet.phenotypes(), Query.ALL, (_, _) -> {});
    long all = read.getAndSet(0);

    assertThat(expected).hasSize(1 + 2 * 3);
    assertThat(lines(parquet, query)).isEqualTo(expected);
    assertThat(read.get()).isLessThan(all / 3);
    assertThat(IdChoice.of(List.of("rs2")).admits("rs1;rs2")).isTrue();
    assertThat(IdChoice.of(List.of("rs2")).admits("rs2,1:1000_C_T")).isTrue();
  }

  @Test
  void duckDbReadsAPartOfSeveralPieces(@TempDir Path folder) throws IOException, SQLException {
    List<List<Row>> variants = variants(1000);
    Path file = Files.write(folder.resolve("part.parquet"), part(THREE, variants));
    try (var database = DriverManager.getConnection("jdbc:duckdb:");
        var select = database.prepareStatement("select * from read_parquet(?)")) {
      select.setString(1, file.toString());
      ResultSet found = select.executeQuery();
      for (Row row : variants.stream().flatMap(List::stream).toList()) {
        assertThat(found.next()).isTrue();
        assertThat(found.getString("PHENO")).isEqualTo(row.phenotype().name());
        assertThat(row.site().cells().toString())
            .startsWith(found.getString("CHROM") + "\t" + found.getLong("POS") + "\t");
        if (Double.isNaN(row.beta())) {
          assertThat(found.getObject("LOG10P")).isNull();
        } else {
          assertThat(found.getDouble("LOG10P")).isCloseTo(-row.log10P(), within(3e-6));
          assertThat(found.getDouble("BETA") / row.beta()).isCloseTo(1, within(6e-6));
        }
      }
      assertThat(found.next()).isFalse();
    }
  }

  /** With one row for each variant, the IDs get no dictionary. */
  @ParameterizedTest
  @CsvSource({"1,PLAIN", "3,PLAIN_DICTIONARY"})
  void everyColumnOfManyPagesHasItsValuesAndTheirBounds(int rows, String ofIds, @TempDir Path in)
      throws IOException, SQLException {
    List<List<Row>> variants =
        variants(45_000).stream().limit(45_000).map(all -> all.subList(0, rows)).toList();
    ByteArrayOutputStream part = new ByteArrayOutputStream();
    ResultWriter writer = new ResultWriter(part, THREE);
    for (List<Row> variant : variants) {
      writer.add(variant);
    }
    writer.finish(THREE);
    String file = "'" + Files.write(in.resolve("part.parquet"), part.toByteArray()) + "'";

    try (var database = DriverManager.getConnection("jdbc:duckdb:");
        var one = database.createStatement();
        var other = database.createStatement()) {
      ResultSet found = one.executeQuery("from " + file);
      for (Row row : variants.stream().flatMap(List::stream).toList()) {
        assertThat(found.next()).isTrue();
        assertThat(row.site().cells().toString()).contains("\t" + found.getString("ID") + "\t");
        assertThat(found.getString("NOTE")).isEqualTo(row.note());
        assertThat(found.getLong("END")).isEqualTo(row.site().end().orElse(0));
      }
      ResultSet column = one.executeQuery("from parquet_metadata(" + file + ")");
      while (column.next()) {
        String name = column.getString("path_in_schema");
        ResultSet bounds =
            other.executeQuery(
                "select min(x)::text, max(x)::text, count(*) - count(x) from (select \"%s\" x from %s)"
                    .formatted(name, file));
        assertThat(bounds.next()).isTrue();
        assertThat(column.getString("stats_min_value")).as(name).isEqualTo(bounds.getString(1));
        assertThat(column.getString("stats_max_value")).as(name).isEqualTo(bounds.getString(2));
        assertThat(column.getLong("stats_null_count")).as(name).isEqualTo(bounds.getLong(3));
        if (name.equals("ID")) {
          assertThat(column.getString("encodings").split(", ", -1)).contains(ofIds);
        }
      }
    }
  }

  @Test
  void usesOnlyEncodingsThatSparkReads(@TempDir Path folder) throws IOException, SQLException {
    Path file = Files.write(folder.resolve("part.parquet"), part(THREE, variants(1000)));
    try (var database = DriverManager.getConnection("jdbc:duckdb:");
        var select =
            database.prepareStatement(
                "select string_agg(encodings, ', ') from parquet_metadata(?)")) {
      select.setString(1, file.toString());
      ResultSet found = select.executeQuery();
      assertThat(found.next()).isTrue();
      assertThat(found.getString(1).split(", ", -1))
          .isSubsetOf("PLAIN", "PLAIN_DICTIONARY", "RLE", "BIT_PACKED");
    }
  }

  @Test
  void anEarlierReleasesParquetSaysNothingOfRef() throws IOException {
    byte[] part = Files.readAllBytes(Path.of("src/test/resources/b78623a4.parquet"));
    List<String> lines = lines(new ParquetResult(List.of(Stored.file(part, read))), Query.ALL);
    assertThat(lines.getFirst()).endsWith("\tEND");
    assertThat(lines).hasSize(3).allMatch(line -> line.split("\t", -1).length == 16);
  }

  @Test
  void aCutPartIsRefused() throws IOException {
    byte[] whole = part(THREE, variants(1000));
    for (int length : new int[] {0, 3, 8, whole.length - 1}) {
      assertThatThrownBy(
              () -> new ParquetResult(List.of(Stored.file(Arrays.copyOf(whole, length), read))))
          .hasMessage("/part is not a whole Parquet file");
    }
  }

  private List<List<Row>> variants(int positions) {
    List<List<Row>> variants = new ArrayList<>();
    for (String contig : CONTIGS) {
      for (int position = 1; position <= positions; position++) {
        Site site =
            new Site(
                Bytes.of("%s\t%d\trs%d\tA\tCT\tCT".formatted(contig, position, variants.size())),
                position % 7 == 0 ? OptionalLong.of(position + (1L << 35)) : OptionalLong.empty(),
                position % 3 == 0 ? Site.Ref.GUESSED : Site.Ref.KNOWN);
        variants.add(THREE.stream().map(phenotype -> oddRow(site, phenotype)).toList());
      }
    }
    return variants;
  }

  private Row oddRow(Site site, Tested phenotype) {
    double na = random.nextInt(9) == 0 ? Double.NaN : 1;
    return new Row(
        site,
        phenotype,
        random.nextInt(3_000_000),
        na * random.nextGaussian() * Math.pow(10, random.nextInt(-60, 60)),
        na * random.nextExponential(),
        na * random.nextGaussian(),
        -na * Math.pow(10, random.nextDouble(-8, 4)),
        na * random.nextDouble(),
        random.nextBoolean() ? random.nextInt(5_000_000) : random.nextDouble(100),
        na == 1 ? "." : "MONOMORPHIC",
        random.nextInt(9000),
        random.nextInt(99) / 2.0);
  }

  private ScanResult text(List<List<Row>> variants) throws IOException {
    Map<String, List<StoredFile>> tables = new HashMap<>();
    RowText text = new RowText();
    for (Tested phenotype : THREE) {
      List<StoredFile> parts =
          new ArrayList<>(
              List.of(Stored.file((RowText.header(phenotype) + "\n").getBytes(UTF_8), read)));
      for (List<List<Row>> share : cut(variants, 9)) {
        ByteArrayOutputStream part = new ByteArrayOutputStream();
        for (List<Row> variant : share) {
          text.line(variant.get(THREE.indexOf(phenotype))).writeTo(part);
        }
        parts.add(Stored.file(part.toByteArray(), read));
      }
      tables.put(phenotype.name(), parts);
    }
    return new TextResult(tables);
  }

  private ScanResult parquet(List<List<Row>> variants, int count) throws IOException {
    List<StoredFile> parts = new ArrayList<>();
    for (List<List<Row>> share : cut(variants, count)) {
      parts.add(Stored.file(part(parts.isEmpty() ? THREE : List.of(), share), read));
    }
    return new ParquetResult(parts);
  }

  private byte[] part(List<Tested> listed, List<List<Row>> variants) throws IOException {
    ByteArrayOutputStream part = new ByteArrayOutputStream();
    List<StoredFile> pieces = new ArrayList<>();
    for (List<List<Row>> share : cut(variants, 3)) {
      ByteArrayOutputStream piece = new ByteArrayOutputStream();
      ResultWriter writer = new ResultWriter(piece, THREE);
      for (List<Row> variant : share) {
        writer.add(variant);
      }
      writer.finish(pieces.isEmpty() ? listed : List.of());
      pieces.add(Stored.file(piece.toByteArray(), read));
      piece.writeTo(part);
    }
    Footers.join(pieces, part);
    return part.toByteArray();
  }

  /** Even shares, with empty ones among them. */
  private <T> List<List<T>> cut(List<T> all, int count) {
    List<List<T>> shares = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      shares.addAll(Collections.nCopies(random.nextInt(3), List.of()));
      shares.add(all.subList(all.size() * i / count, all.size() * (i + 1) / count));
    }
    shares.add(List.of());
    return shares;
  }

  /** Grouped by phenotype, each in the order given. */
  private static List<String> lines(ScanResult result, Query query) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    JointTable.print(result, result.phenotypes(), query, out);
    return out.toString(UTF_8)
        .lines()
        .sorted(Comparator.comparingInt(line -> line.charAt(0)))
        .toList();
  }
}

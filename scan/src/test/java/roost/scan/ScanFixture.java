package roost.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.io.TempDir;
import roost.api.BadInputException;
import roost.scan.MemoryJob.Plan;
import roost.scan.joined.Form;
import roost.scan.output.Format;
import roost.scan.table.TableOptions;

/** A small scan that a test fills in. Every run is made under two plans, which must agree. */
abstract class ScanFixture {
  static final String REFUSED = "refused";

  private static final Plan SCATTERED = new Plan(23, 4, 3);

  @TempDir Path folder;
  final SortedMap<String, byte[]> files = new TreeMap<>();
  String flags = "--pheno-name Y";
  String table = "IID Y\nA 1.5\nB 2.25\nC 4\nD 3\nE 7.5\nF 5\n";

  /** A VCF text. Spaces stand for tabs. */
  static String vcf(String samples, String... records) {
    String header = "#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT " + samples;
    String body = records.length == 0 ? "" : String.join("\n", records) + "\n";
    return ("##fileformat=VCFv4.3\n" + header + "\n" + body).replace(' ', '\t');
  }

  /** A record of 1:POS A>C. */
  static String record(int position, String formatAndCalls) {
    return "1 " + position + " . A C . . . " + formatAndCalls;
  }

  void file(String name, String text) {
    files.put(name, text.getBytes(UTF_8));
  }

  /** Makes these records, for samples A to F, the file a.vcf. */
  void records(String... records) {
    file("a.vcf", vcf("A B C D E F", records));
  }

  MemoryJob run(Plan plan) throws IOException {
    Path tableFile = Files.writeString(folder.resolve("pheno.tsv"), table);
    return MemoryJob.run(Scans.options(flags), tableFile, files, plan);
  }

  MemoryJob run() throws IOException {
    MemoryJob simple = run(Plan.SIMPLE);
    MemoryJob scattered = run(SCATTERED);
    assertThat(scattered.table("")).isEqualTo(simple.table(""));
    assertThat(scattered.summary()).isEqualTo(simple.summary());
    assertThat(scattered.counters()).isEqualTo(simple.counters());
    return simple;
  }

  /** Runs roost genotypes with those of the flags that it has. */
  MemoryJob genotypes(Form form, Plan plan) throws IOException {
    ScanOptions scan = Scans.options(flags);
    ScanOptions own =
        new ScanOptions(
            TableOptions.ofEveryone(scan.table().samples()),
            scan.decoding(),
            scan.filters(),
            scan.excluded(),
            scan.regions(),
            scan.extract(),
            Format.TSV);
    List<String> args = Stream.concat(own.toArgs().stream(), Stream.of(form.name())).toList();
    return MemoryJob.run(new GenotypesJob(), args, folder.resolve("pheno.tsv"), files, plan);
  }

  String writtenVcf(Plan plan) throws IOException {
    byte[] packed = genotypes(Form.VCF, plan).bytes("genotypes.vcf.gz");
    return new String(new GZIPInputStream(new ByteArrayInputStream(packed)).readAllBytes(), UTF_8);
  }

  /** The rows of a scan of what roost genotypes writes. */
  String scanOfWritten(Form form, Plan plan, String scanFlags) throws IOException {
    MemoryJob job = genotypes(form, plan);
    SortedMap<String, byte[]> written = new TreeMap<>();
    job.names().forEach(name -> written.put(name, job.bytes(name)));
    Path tableFile = Files.writeString(folder.resolve("pheno.tsv"), table);
    return MemoryJob.run(Scans.options(scanFlags), tableFile, written, Plan.SIMPLE).table("");
  }

  void runAsFormat5() throws IOException {
    Path file = Files.writeString(folder.resolve("pheno.tsv"), table);
    MemoryJob.run(new ScanJob(), Scans.options(flags).toArgs(), file, files, Plan.SIMPLE);
  }

  List<List<String>> rows() throws IOException {
    return Scans.rows(run().table(""));
  }

  /** Each row from OBS_CT to A1_FREQ. */
  List<String> results() throws IOException {
    return rows().stream()
        .map(row -> String.join(" ", row.subList(Scans.OBS_CT, Scans.A1_FREQ + 1)))
        .toList();
  }

  /** Each row's first columns. */
  List<String> firstColumns(int count) throws IOException {
    return rows().stream().map(row -> String.join(" ", row.subList(0, count))).toList();
  }

  /** The number in the summary's first line that starts with these words. */
  long counted(String label) throws IOException {
    String summary = run().summary();
    Matcher line = Pattern.compile("(?m)^ *" + label + ".* (\\d+)$").matcher(summary);
    assertThat(line.find()).as("%s in %s", label, summary).isTrue();
    return Long.parseLong(line.group(1));
  }

  /** The table in a folder of the output, or {@link #REFUSED}. */
  String outcome(Plan plan, String output, int seed) {
    try {
      return run(plan).table(output);
    } catch (BadInputException refusal) {
      return REFUSED;
    } catch (IOException | RuntimeException e) {
      throw new AssertionError("Seed " + seed, e);
    }
  }

  void assertFails(String... words) {
    for (Plan plan : List.of(Plan.SIMPLE, SCATTERED)) {
      assertThatThrownBy(() -> run(plan))
          .isInstanceOf(BadInputException.class)
          .hasMessageContainingAll(words);
    }
  }
}

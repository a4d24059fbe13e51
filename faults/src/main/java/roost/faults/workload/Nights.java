package roost.faults.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import roost.client.Trash;
import roost.faults.history.Result;

/** A cohort that changes from night to night. */
public final class Nights {
  /** Starts the ID of each record of one file, and so shows wherever those records are kept. */
  public static final String MARK = "withdrawn-consent-";

  private static final int FILES = 240;
  private static final int FIRST_NIGHT = 160;
  private static final int ADDED = 8;
  private static final int PURGED = 2;
  private static final int MOVED = 3;

  private final Session session;
  private final Inputs inputs;
  private final Random random;
  private final List<String> spare = new ArrayList<>();
  private final List<String> present = new ArrayList<>();
  private final List<String> trashed = new ArrayList<>();
  private int names;

  Nights(Session session, Inputs inputs, Path scratch, Random random)
      throws IOException, InterruptedException {
    this.session = session;
    this.inputs = inputs;
    this.random = random;
    Path local = Files.createTempDirectory(scratch, "nights").resolve("cohort");
    Inputs.must(
        session
            .cli()
            .run(
                "generate",
                local.toString(),
                "--put=" + inputs.nights(),
                "--shape=full",
                "--bytes=512m",
                "--files=" + FILES,
                "--samples=400",
                "--seed=" + random.nextInt(1 << 30)));
    spare.addAll(session.files(inputs.nights() + "/vcf"));
    Collections.shuffle(spare, random);
    session.client().makeFolder(inputs.nightsSubset());
    session.client().put(markedFile(local), marked());
    add(FIRST_NIGHT);
  }

  /** Its alleles are in no other file, and its positions lie in every part. */
  private Path markedFile(Path folder) throws IOException {
    String table = new String(session.bytes(inputs.nights() + "/pheno.tsv"), UTF_8);
    String sample = table.lines().skip(1).findFirst().orElseThrow().split("\t", -1)[0];
    String header = "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t" + sample;
    Stream<String> records =
        IntStream.range(0, 22 * 200)
            .mapToObj(
                i ->
                    "%d\t%d\t%s%d\tA\tACCCGGGTTTACGT\t.\tPASS\t.\tGT\t0/1"
                        .formatted(1 + i / 200, 1 + i % 200 * 997, MARK, i));
    return Files.write(
        folder.resolve("marked.vcf"),
        Stream.concat(Stream.of("##fileformat=VCFv4.2", header), records).toList());
  }

  private String marked() {
    return inputs.nightsInput() + "/marked.vcf";
  }

  public void purgeMarked() throws IOException {
    session.discard(marked());
  }

  boolean canChange() {
    return spare.size() >= ADDED;
  }

  /** Adds, purges and moves some files, puts one in the trash, and brings the last one back. */
  public void change() throws IOException {
    add(ADDED);
    for (int i = 0; i < PURGED; i++) {
      session.discard(takeOne());
    }
    for (int i = 0; i < MOVED; i++) {
      place(takeOne());
    }
    if (!trashed.isEmpty()) {
      Trash trash = session.client().trash();
      trash.restore(trash.latest(trashed.getLast()), trashed.getLast());
      present.add(trashed.removeLast());
    }
    trashed.add(takeOne());
    session.client().remove(trashed.getLast(), false);
  }

  private void add(int files) throws IOException {
    for (int i = 0; i < files; i++) {
      place(spare.removeLast());
    }
  }

  private String takeOne() {
    return present.remove(random.nextInt(present.size()));
  }

  private void place(String file) throws IOException {
    String folder = random.nextBoolean() ? inputs.nightsInput() : inputs.nightsSubset();
    present.add(folder + "/" + names++ + file.substring(file.lastIndexOf(".vcf")));
    session.client().move(file, present.getLast());
  }

  public Result removeAll() throws IOException {
    return session.discard(inputs.nights());
  }
}

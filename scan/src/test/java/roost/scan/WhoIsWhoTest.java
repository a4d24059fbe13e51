package roost.scan;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.api.BadInputException;
import roost.scan.BinaryFiles.Marker;
import roost.scan.MemoryJob.Plan;
import roost.scan.joined.Form;
import roost.testing.KnownBug;

/** Without a table, roost genotypes finds the people that a scan finds, or refuses to guess. */
class WhoIsWhoTest extends ScanFixture {
  private static final int PEOPLE = 20;
  private static final int VARIANTS = 60;

  /** Each # stands for the person's number, from 1. */
  private static List<String> named(String pattern) {
    return numbered(i -> pattern.replace("#", "" + i));
  }

  private static List<String> numbered(IntFunction<String> name) {
    return IntStream.rangeClosed(1, PEOPLE).mapToObj(name).toList();
  }

  /** Of people who are in no other batch. */
  private void batch(String stem, int position, List<String> names) {
    batch(stem, position, names, stem, VARIANTS);
  }

  /**
   * Names with a space go into a .fam, and others into a VCF.
   *
   * @param people batches with the same have the same person in each column, but for a few errors
   */
  private void batch(String stem, int position, List<String> names, String people, int variants) {
    Random ofPeople = new Random(people.hashCode());
    Random ofErrors = new Random(-stem.hashCode());
    List<Marker> markers = new ArrayList<>();
    for (int at = position; at < position + variants; at++) {
      String calls =
          ofPeople
              .ints(names.size(), 0, 3)
              .mapToObj(g -> "" + (ofErrors.nextInt(50) == 0 ? 1 : g))
              .collect(joining());
      markers.add(new Marker("1", at, ".", "A", "C", calls));
    }
    if (names.getFirst().contains(" ")) {
      files.put(stem + ".bed", BinaryFiles.bed(markers));
      file(stem + ".bim", BinaryFiles.bim(markers));
      file(stem + ".fam", names.stream().map(name -> name + " 0 0 0 -9\n").collect(joining()));
    } else {
      String[] records = markers.stream().map(WhoIsWhoTest::recordOf).toArray(String[]::new);
      file(stem + ".vcf", vcf(String.join(" ", names), records));
    }
  }

  private static String recordOf(Marker marker) {
    List<String> calls = List.of("0/0", "0/1", "1/1");
    return record(
        marker.position(),
        "GT " + marker.calls().chars().mapToObj(g -> calls.get(g - '0')).collect(joining(" ")));
  }

  private void runAgain(List<String> names) {
    batch("b", 100, names, "a", VARIANTS);
  }

  private void keep(List<String> lines) throws IOException {
    Files.write(folder.resolve("consents"), lines);
    flags += flags.contains("--keep") ? "" : " --keep consents";
  }

  private void remove(String list) throws IOException {
    Files.writeString(folder.resolve("gone"), list);
    flags += " --remove gone";
  }

  private List<String> written() throws IOException {
    return genotypes(Form.PGEN, new Plan(50, 2, 2))
        .file("genotypes.psam")
        .lines()
        .skip(1)
        .map(line -> line.replace("\tNA", "").replace('\t', ' '))
        .toList();
  }

  private void assertRefused(String... words) {
    assertThatThrownBy(this::written)
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll(words);
  }

  @ParameterizedTest
  @CsvSource({
    "P#_P#, P3",
    "P#_P#, P3 P3",
    "0_P#, P3",
    "0_P#, F3 P3",
    "F#_P#, F3 P3",
    "0 F#_P#, F3 P3",
    "F# P#, F3_P3",
    "plate P#, F3 P3",
    "P#, P3_P3"
  })
  void leavesOutAWithdrawnPersonUnderAnyOfHerNames(String inFile, String line) throws IOException {
    batch("a", 100, named(inFile));
    remove(line);
    assertThat(written()).hasSize(PEOPLE - 1).noneMatch(name -> name.endsWith("P3"));
  }

  @ParameterizedTest
  @CsvSource({
    "F#_P#, P3",
    "F#_P#, 0 P3",
    "P#, P3_out",
    "P#, F3_P3",
    "F#_100#, plate 1003",
    "0 F#_100#, plate 1003",
    "F#_100#, 1003_1003",
    "F#_P#, plate_P3",
    "F#_P#, 0_P3",
    "F#_P#, P3_P3 2024-05-01"
  })
  void refusesALineThatOnlyResemblesAName(String inFile, String line) throws IOException {
    batch("a", 100, named(inFile));
    remove(line);
    assertRefused("/gone, line 1", "may mean sample");
  }

  @ParameterizedTest
  @CsvSource({
    "P#_P#, P#, P#",
    "P#, 0_P#, P#",
    "P#_P#, 0 P#, 0 P#",
    "0_P#, P#_P#, 0_P#",
    "F#_P#, F# P#, F# P#",
    "0 F#_P#, F# P#, F# P#",
    "0 P#, F# P#, F# P#",
    "P#_P#, F# P#, F# P#"
  })
  void writesAPersonOnceWhateverEachFileCallsHer(String one, String other, String name)
      throws IOException {
    batch("a", 100, named(one));
    batch("b", 200, named(other));
    assertThat(written()).isEqualTo(named(name));
  }

  @ParameterizedTest
  @CsvSource({"north #, south #", "1 #, 2 #", "#, south_#", "F# P#, plate P#", "P#, F#_P#"})
  void namesakesAreTwoPeopleOnlyIfAVariantHasBoth(String one, String other) throws IOException {
    batch("a", 100, named(one));
    batch("b", 200, named(other));
    assertRefused("/in/a.", "/in/b.", "one person or two");
    batch("b", 100, named(other));
    assertThat(written()).hasSize(2 * PEOPLE).doesNotHaveDuplicates();
  }

  @Test
  void aClinicsListLeavesTheOthersNamesake() throws IOException {
    batch("a", 100, named("north #"));
    batch("b", 100, named("south #"));
    remove("north 3\nsouth_4\nwest 5\n");
    assertThat(written()).hasSize(2 * PEOPLE - 2).doesNotContain("north 3", "south 4");
    remove("3\n");
    assertRefused("several families have IID 3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"north 4\nsouth 3\n", "south 3\n"})
  void anotherClinicsConsentKeepsNobody(String list) throws IOException {
    batch("a", 100, named("north #"));
    Files.writeString(folder.resolve("consents"), list);
    flags += " --keep consents";
    assertRefused("/consents, line", "IID 3, but not with FID south");
  }

  @ParameterizedTest
  @CsvSource({"#, #", "0 #, #", "0_#, #", "P#, P#", "P# P#, P#", "P#_P#, P#"})
  void norIfTheFilesHaveNoFids(String inFile, String iid) throws IOException {
    batch("a", 100, named(inFile));
    List<String> consents = new ArrayList<>(named("south " + iid));
    consents.addAll(named("north " + iid).subList(5, PEOPLE));
    Files.write(folder.resolve("consents"), consents);
    flags += " --keep consents";
    assertRefused("/consents, line 1", "FID south", "may be a namesake");
    Files.write(folder.resolve("consents"), named(iid).subList(5, PEOPLE));
    assertThat(written()).hasSize(PEOPLE - 5);
  }

  @Test
  void aFidThatTheFilesLackMayKeepAnIdButNoShortNumber() throws IOException {
    flags += " --keep consents";
    batch("a", 100, named("P#"));
    Files.writeString(folder.resolve("consents"), "F3 P3\nF4 P4\n");
    assertThat(written()).containsExactly("P3", "P4");
    batch("a", 100, named("#"));
    Files.writeString(folder.resolve("consents"), "south 3\nsouth 4\n");
    assertRefused("/consents, line 1", "may be a namesake");
  }

  @Test
  void aListMayNotPartSomeoneWhoIsOnTwoPlates() throws IOException {
    batch("a", 100, named("plate1_P#"));
    batch("b", 100, numbered(i -> "plate2_" + (i == 3 ? "P" : "Q") + i));
    remove("plate1 P3");
    assertRefused("'plate1_P3'", "'plate2_P3'", "list both");
    remove("plate1 P3\nplate2 P3\n");
    assertThat(written()).hasSize(2 * PEOPLE - 2);
    batch("b", 100, named("plate2_P#"));
    remove("plate1 P3");
    assertThat(written()).hasSize(2 * PEOPLE - 1);
  }

  @ParameterizedTest
  @CsvSource({"Plate_01, Plate_02", "plate1, run_2_B"})
  void norIfThePlatesHaveUnderscores(String one, String other) throws IOException {
    batch("a", 100, named(one + "_P#"));
    batch("b", 100, numbered(i -> other + (i == 3 ? "_P" : "_Q") + i));
    remove(one + " P3");
    assertRefused("'" + one + "_P3'", "'" + other + "_P3'", "list both");
  }

  @Test
  void aKeepMayPartTwoClinicsPeopleWhoShareANumber() throws IOException {
    batch("a", 100, named("OSL_1000#"));
    batch("b", 100, numbered(i -> (i == 3 ? "BER_1000" : "BER_2000") + i));
    Files.writeString(folder.resolve("consents"), "OSL_10003\nBER_20004\n");
    flags += " --keep consents";
    assertThat(written()).containsExactly("OSL_10003", "BER_20004");
  }

  @ParameterizedTest
  @CsvSource({"plate1 P#, plate2 P#", "plate1_P#, plate2_P#", "plate1 #, plate2 #", "A P#, B_P#"})
  void aWithdrawalFindsSomeoneWhoseWholePlateWasRunAgain(String one, String other)
      throws IOException {
    batch("a", 100, named(one));
    runAgain(named(other));
    remove(named(one).get(2));
    assertRefused("3' in /in/a.", "3' in /in/b.", "list both");
    remove(named(one).get(2) + "\n" + named(other).get(2));
    assertThat(written()).hasSize(2 * PEOPLE - 2);
  }

  @Test
  void alsoBesideAClinicThatNumbersItsPeopleAlike() throws IOException {
    batch("0", 100, named("north #"));
    batch("a", 100, named("plate1 #"));
    runAgain(named("plate2 #"));
    remove("north 3\nplate1 3");
    assertRefused("'plate1 3'", "'plate2 3'", "second run");
  }

  @ParameterizedTest
  @ValueSource(strings = {" ", "_"})
  void alsoIfBothRunsAreInOneFile(String between) throws IOException {
    List<String> names = numbered(i -> "plate" + (1 + i % 2) + between + "P" + (i + 1) / 2);
    List<Marker> markers = List.of(new Marker("1", 1, ".", "A", "C", "0011".repeat(PEOPLE / 4)));
    files.put("a.bed", BinaryFiles.bed(markers));
    file("a.bim", BinaryFiles.bim(markers));
    String filler = between.equals("_") ? "0 " : "";
    file("a.fam", names.stream().map(name -> filler + name + " 0 0 0 -9\n").collect(joining()));
    remove("plate1 P3");
    assertRefused("plate2" + between + "P3'", "second run");
  }

  @Test
  @KnownBug("A file that has its IIDs more than twice passes for one of families")
  void alsoIfOneFileHasManyRuns() throws IOException {
    List<String> names = numbered(i -> "plate" + i % 5 + " P" + (i - 1) / 5);
    List<Marker> markers = List.of(new Marker("1", 1, ".", "A", "C", "0000011111".repeat(2)));
    files.put("a.bed", BinaryFiles.bed(markers));
    file("a.bim", BinaryFiles.bim(markers));
    file("a.fam", names.stream().map(name -> name + " 0 0 0 -9\n").collect(joining()));
    remove("plate1 P3");
    assertRefused("second run");
  }

  /** The last twelve of the batch are four trios. */
  private static List<String> besideTrios(String plate, String between) {
    return numbered(
        i -> i <= 8 ? plate + between + "P" + i : plate + "F" + i / 3 + between + (1 + i % 3));
  }

  @ParameterizedTest
  @ValueSource(strings = {" ", "_"})
  void triosInHerFileHideNoSecondRun(String between) throws IOException {
    batch("a", 100, besideTrios("plate1", between));
    runAgain(besideTrios("plate2", between));
    remove("plate1 P3");
    assertRefused("plate2" + between + "P3'", "second run");
    remove("plate1F3 2");
    assertThat(written()).hasSize(2 * PEOPLE - 1);
  }

  @Test
  void norDoTheyMakeTwoPeopleOfHer() throws IOException {
    batch("a", 100, besideTrios("plate1", " "));
    runAgain(numbered(i -> "plate2 " + (i == 3 ? "P" : "Q") + i));
    remove("plate1 P3");
    assertThat(written()).hasSize(2 * PEOPLE - 2).noneMatch(name -> name.endsWith("P3"));
  }

  @Test
  @KnownBug("Probes that fail in one of a file's two runs pass for common variants")
  void failedProbesMakeNoStrangersInOneFile() throws IOException {
    List<String> names = numbered(i -> "plate" + (1 + i % 2) + "_P" + (i + 1) / 2);
    String calls = "01".repeat(PEOPLE / 2);
    file("a.vcf", vcf(String.join(" ", names), recordOf(new Marker("1", 1, ".", "A", "C", calls))));
    remove("plate1 P3");
    assertRefused("one person or two");
  }

  /** Nobody carries these variants, but each run has false heterozygotes, perhaps by turns. */
  @ParameterizedTest
  @CsvSource({"1, 1", "1, 2", "10, 2"})
  void errorsAtRareVariantsMakeNoStrangers(int errors, int turns) throws IOException {
    for (int run = 0; run < 2; run++) {
      List<String> records = new ArrayList<>();
      for (int at = 0; at < VARIANTS; at++) {
        int first = (at + 5 * run) % (PEOPLE - errors);
        String wrong = (at % turns == run % turns ? "1" : "0").repeat(errors);
        String calls = "0".repeat(first) + wrong + "0".repeat(PEOPLE - first - errors);
        records.add(recordOf(new Marker("1", 100 + at, ".", "A", "C", calls)));
      }
      String names = String.join(" ", named("plate" + run + "_P#"));
      file(run + ".vcf", vcf(names, records.toArray(String[]::new)));
    }
    remove("plate1 P3");
    assertRefused("'plate0_P3'", "choose more variants", "common");
  }

  @Test
  void aClinicIsSizedByAllItsLinesThoughOnlyOneNamesASample() throws IOException {
    batch("a", 100, named("P#"));
    keep(numbered(i -> i < 5 ? "0 P" + i : "south P" + (15 + i)));
    assertRefused("/consents, line 5", "may be a namesake");
  }

  @Test
  void aKeepMayNotPartSomeoneWhoIsOnTwoPlatesEither() throws IOException {
    batch("a", 100, named("plate1_P#"));
    runAgain(numbered(i -> "plate2_" + (i == 3 ? "P" : "Q") + i));
    keep(List.of("plate1_P1", "plate2_P3"));
    assertRefused("'plate1_P3'", "'plate2_P3'", "list both");
  }

  @Test
  void norMayAListIfTheCallsAreTooFewToTell() throws IOException {
    batch("a", 100, named("OSL_1000#"), "a", 2);
    batch("b", 100, numbered(i -> (i == 3 ? "BER_1000" : "BER_2000") + i), "b", 2);
    keep(List.of("OSL_10003"));
    assertRefused("'OSL_10003'", "'BER_10003'", "choose more variants");
  }

  @Test
  void familiesThatNumberTheirMembersNeedNoCalls() throws IOException {
    batch("a", 100, numbered(i -> "F" + (i - 1) / 4 + " " + i % 4), "a", 1);
    remove("F1 2");
    assertThat(written()).hasSize(PEOPLE - 1);
  }

  @ParameterizedTest
  @CsvSource({"P#, south P3", "P#, south P9", "P1000#, south P10009"})
  void oneLineOfAnotherClinicKeepsNobody(String iid, String line) throws IOException {
    batch("a", 100, named(iid));
    List<String> consents = new ArrayList<>(named("north " + iid).subList(5, PEOPLE));
    consents.add(line);
    keep(consents);
    assertRefused("/consents, line", "may be a namesake");
  }

  @Test
  void aFidIsNoPlateIfTheListHasItToo() throws IOException {
    batch("a", 100, named("north #"));
    remove("south 3\nnorth 4\n");
    assertRefused("/gone, line 1", "may mean sample north_3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"P3", "F3 P3", "F3_P3"})
  void aListMayNotPartTwoNamesThatMayBeOnePersons(String line) throws IOException {
    batch("a", 100, named("P#"));
    batch("b", 100, numbered(i -> "F" + i + (i == 3 ? "_P" : "_Q") + i));
    remove(line);
    assertRefused("'P3'", "'F3_P3'", "list both");
    remove("P3\nF3_P3\n");
    assertThat(written()).hasSize(2 * PEOPLE - 2).noneMatch(name -> name.endsWith("P3"));
  }

  @Test
  void aShortIidMayBeDoubledUnlessItNumbersAFamilysMembers() throws IOException {
    batch("a", 100, named("100#_100#"));
    remove("F0 1003\n");
    assertRefused("/gone, line 1", "may mean sample 1003_1003");
    remove("1003_1003\n");
    assertThat(written()).hasSize(PEOPLE - 1);
    batch("a", 100, named("#_1"));
    remove("2 1\n99 1\n");
    assertThat(written()).hasSize(PEOPLE - 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"P1 P1", "F1 P1"})
  void aRepeatedIidUnderAThirdFidIsRefused(String line) throws IOException {
    batch("a", 100, numbered(i -> "plate" + i + " P" + (i == 2 ? 1 : i)));
    remove(line);
    assertRefused("/gone, line 1", "IID P1, but not with FID");
  }

  @Test
  void aControlOnTwoPlatesIsOnePerson() throws IOException {
    batch("a", 100, numbered(i -> "plate1 " + (i == 1 ? "NA12878" : "A" + i)));
    batch("b", 200, numbered(i -> "plate2 " + (i == 1 ? "NA12878" : "B" + i)));
    assertRefused("plate1 NA12878", "plate2 NA12878");
    remove("plate1 NA12878\n");
    assertThat(written()).hasSize(2 * PEOPLE - 2);
  }

  @Test
  void aBatchMayCorrectAFewFids() throws IOException {
    batch("a", 100, named("F# P#"));
    batch("b", 200, numbered(i -> (i < 5 ? "G" : "F") + i + " P" + i));
    assertThat(written()).isEqualTo(named("F# P#"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"P3_dup", "0_P3_dup", "F3_P3_dup"})
  void aScanTakesALookalikeForAnotherSampleOnlyIfAFileHasIt(String replicate) throws IOException {
    table = "IID Y\n" + String.join("\n", numbered(i -> "P" + i + " " + i * i));
    batch("a", 100, named("P#"));
    remove("P1\nP3_dup\n");
    assertFails("/gone, line 2", "P3_dup", "may mean sample P3");
    batch("b", 100, List.of(replicate));
    assertThat(rows().getFirst().get(Scans.OBS_CT)).isEqualTo("" + (PEOPLE - 1));
  }
}

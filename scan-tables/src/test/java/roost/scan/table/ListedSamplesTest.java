package roost.scan.table;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.api.BadInputException;

/** No line of --keep or --remove that names a known sample is passed over. */
class ListedSamplesTest {
  @TempDir Path folder;
  private Set<String> strangers = Set.of();
  private IntFunction<String> iid = i -> "P" + i;
  private IntFunction<String> fid = _ -> null;

  private List<Integer> rows(byte[] list) throws IOException {
    TableFile file = new TableFile("/list", Files.write(folder.resolve("list"), list));
    SampleIds ids = new SampleIds(file);
    for (int row = 0; row < 60; row++) {
      ids.add(iid.apply(row), fid.apply(row), row);
    }
    ListedSamples listed = new ListedSamples(file, ids, /* keeps= */ false, /* hasTable= */ true);
    BitSet all = new BitSet();
    all.set(0, ids.size());
    listed.refuseLookalikes(all, strangers);
    return listed.rows().stream().boxed().toList();
  }

  private List<Integer> rows(String list) throws IOException {
    return rows(list.getBytes(UTF_8));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "P11\nP22\t2026-03-02\n",
        "P11\t2026-03-02\nP22\n",
        "P11,02/03/2026,moved\nP22 2-Mar-26\n",
        "\"P11\",\"\"\n\"P22\",\"2026-03-02\"\n",
        "P11;2.3.2026\nP22;2026-03-02 10:15:00\n",
        "x\nP11\nP22 2026-03-02\n",
        "eid\tdate\nP11\t2026-03-02\nP22\t\nQ1\t2026-03-02\n",
        "# withdrawn in 2026\nP11\nP22\n# P22 wrote twice\n",
        "IID,why\nP11,\"twin of P12\"\nP22,\n",
        "FID IID PAT MAT\nP11 P11 0 0\nP22 P22 P1 P2\nQ Q P1 P2\n",
        "P11 P11 P1 P2 1 -9\nP22 P22 0 0 2 -9\nP1 Q P1 P2 1 -9\n"
      })
  void readsAListWithDatesAndOtherCells(String list) throws IOException {
    for (IntFunction<String> kind : List.of(fid, iid, _ -> "0")) {
      fid = kind;
      assertThat(rows(list)).containsExactly(11, 22);
      assertThat(rows(("\uFEFF" + list).getBytes(UTF_16LE))).containsExactly(11, 22);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "P11\nP22 withdrew by letter\n",
        "P11\nP22 # moved\n",
        "P11\nP22(moved)\n",
        "P11\n'P22',\n",
        "P11\n\u201CP22\u201D\n",
        "P11\nP22\u00A0\n",
        "P11\n\uFEFFP22\n",
        "P11\n- P22.\n",
        "P11\n#P22\n",
        "##P22\nP11\n",
        "P11\n2026-03-02 by letter P22\n",
        "P11\nP22|2026-03-02\n",
        "P11\nP22:moved\n",
        "P11\nP22-withdrawn\n",
        "P11\nP22_out\n",
        "P22-WD\n",
        "P11\nWD_P22\n",
        "P11\nP22x\n",
        "P11\np22\n",
        "P11\nP022\n",
        "P11\nP-22\n",
        "P11\nF7_P22\n",
        "P11\nF7 P22_out\n",
        "P11\nP22_out moved\n",
        "P11\nP22-WD 2026-03-02\n",
        "IID,why\nP22-2,\n",
        "P11\nP22_Withdrawn_by_letter\n",
        "P11\nP22\u2014moved\n",
        "P11\nP22_2026-03-02\n",
        "P11\nP22-02/03/2026\n",
        "P11\nP22_20260302\n",
        "IID\nP11\nP22-withdrawn\n",
        "P11\nP22 P12\n",
        "P11\nQ1,Q2,P22\n",
        "P11\nP12/P22\nP12\n",
        "P11 P11\nP12 P12 P22 P22\n",
        "P11\t2026-03-02\tand her son P22\n",
        "P11,a\nP22\tb,c\nP11\n",
        "IID P22\nP11 1\n",
        "IID,date\nP11,2026-03-02\n2026-03-02,P22\n",
        "IID,why\nP11,\nP22 (twin),moved\n",
        "IID,why\nP11,\"moved\nP22,left\"\n",
        "x\nP11\nP22 moved\n",
        "P11\n0_P22 moved\n"
      })
  void refusesAListThatNamesASampleInAnyOtherWay(String list) {
    assertThatThrownBy(() -> rows(list))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("/list, line", "P22");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"1,000,008\"", "1,000,008", "1.000.008", "1 000 008", "1'000'008"})
  void refusesAnIdWithASpreadsheetsSeparators(String id) {
    iid = i -> "" + (1_000_000 + i);
    assertThatThrownBy(() -> rows("1000001\n" + id + "\n")).hasMessageContaining("sample 1000008");
  }

  @Test
  void anotherSamplesIdMayStartWithAKnownOne() throws IOException {
    strangers = Set.of("P22-2", "P23_dup", "P24_rep2", "P25-01A-11");
    assertThat(rows("P11\nP22-2\nP23_dup\nP24_rep2\nP25-01A-11\n")).containsExactly(11);
    iid = i -> "P" + i / 2 + (i % 2 == 0 ? "" : "-saliva");
    assertThat(rows("P1-saliva\n")).containsExactly(3);
  }

  @Test
  void findsThePeopleOfATableThatHasPlinksJoinedIds() throws IOException {
    for (IntFunction<String> kind :
        List.<IntFunction<String>>of(i -> "P" + i + "_P" + i, i -> "0_P" + i)) {
      iid = kind;
      assertThat(rows("P11\nP22 P22\n0 P33\nF1 P44\nQ1\n")).containsExactly(11, 22, 33, 44);
    }
    iid = i -> "F" + i / 2 + "_P" + i;
    assertThat(rows("F5 P11\nF11_P22\nG1 Q1\n")).containsExactly(11, 22);
    for (String list : List.of("P22", "0 P22", "P22 P22", "plate P22", "P22 2026-03-02")) {
      assertThatThrownBy(() -> rows(list)).hasMessageContaining("may mean sample F11_P22");
    }
  }

  @Test
  void refusesAListWhoseEncodingChanges() {
    byte[] wide = "\uFEFFP11\r\n".getBytes(UTF_16LE);
    byte[] plain = "P22\r\n\n".getBytes(UTF_8);
    ByteBuffer both = ByteBuffer.allocate(wide.length + plain.length);
    assertThatThrownBy(() -> rows(both.put(wide).put(plain).array())).hasMessageContaining("P22");
    assertThatThrownBy(() -> rows(both.clear().put(plain).put(wide).array()))
        .hasMessageContaining("P11");
  }

  @Test
  void aFidIsNoMentionOfTheSampleThatHasItAsIid() throws IOException {
    iid = i -> "" + (1 + i);
    fid = i -> "" + (1 + i / 3);

    assertThat(rows("2 5\n3 8 57 1\n4 999\n5 13 11 12 1 2\n")).containsExactly(4, 7, 12);
    assertThat(rows("2 5\n8 2026-03-02\n")).containsExactly(4, 7);
    assertThatThrownBy(() -> rows("2 5\n8 moved\n")).hasMessageContaining("sample 8");
    assertThatThrownBy(() -> rows("2 5\n8.0\n")).hasMessageContaining("sample 8");
    assertThatThrownBy(() -> rows("2 5 3 8\n")).hasMessageContaining("several samples");
  }

  @Test
  void peopleWhoAreNumberedWithinFamiliesAreNamedByBothIds() throws IOException {
    iid = i -> "" + (1 + i % 3);
    fid = i -> "F" + i / 3;

    assertThat(rows("F1 2 2026-03-02\nF2_1 2026-03-02\nG9 1\n")).containsExactly(4, 6);
    assertThatThrownBy(() -> rows("F1 2\n2026-03-02 F2 1\n")).hasMessageContaining("F2_1");
    assertThatThrownBy(() -> rows("F1 2\nF1 2 F2 1\n")).hasMessageContaining("F2_1");
    assertThatThrownBy(() -> rows("F1 2\n1 2026-03-02\n")).hasMessageContaining("FID and IID");
  }
}

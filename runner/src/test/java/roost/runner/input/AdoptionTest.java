package roost.runner.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import roost.wire.proto.FoundOutput;
import roost.wire.proto.InputSplit;
import roost.wire.proto.KeptCells;

class AdoptionTest {
  private final List<Cell> cells = IntStream.range(0, 64).mapToObj(AdoptionTest::file).toList();

  private static Cell file(int number) {
    InputSplit.Builder split = InputSplit.newBuilder().setEnd(100);
    split
        .getFileBuilder()
        .getDataBuilder()
        .setSize(100)
        .addExtentsBuilder()
        .setBlock(1)
        .setOffset(200L * number)
        .setLength(100);
    return Cell.of(split.build(), true).getFirst();
  }

  private FoundOutput.Builder output(long id, List<Cell> covered) {
    CellLedger ledger = new CellLedger();
    covered.forEach(cell -> ledger.close(cell, List.of(), 0));
    return FoundOutput.newBuilder()
        .setOutput(id)
        .setMadeMillis(id)
        .setCells(ledger.cells().toByteString());
  }

  private List<Cell> mapped(Adoption adoption) {
    cells.stream().map(adoption::earlier).filter(Objects::nonNull).forEach(adoption::claim);
    return cells.stream().filter(cell -> adoption.earlier(cell) == null).toList();
  }

  @Test
  void eachCellIsClaimedOnceFromTheNewestOutputThatIsNoMirror() throws IOException {
    Adoption adoption =
        new Adoption(
                List.of(
                    output(3, cells.subList(0, 60)).setMirror(true).build(),
                    output(2, cells.subList(10, 20)).build(),
                    output(1, cells.subList(0, 60)).build()))
            .leaveSomeToMend(cells, 0);

    assertThat(mapped(adoption)).isEqualTo(cells.subList(60, 64));
    assertThat(adoption.claims())
        .map(claim -> claim.getOutput() + " " + claim.getCellsList())
        .containsExactlyInAnyOrder("1 [0, 10, 20, 60]", "2 [0, 10]");
  }

  @Test
  void whatAnotherBuildMappedIsMappedAgain() throws IOException {
    FoundOutput.Builder other = output(1, cells);
    KeptCells.Builder kept = KeptCells.parseFrom(other.getCells()).toBuilder().setBuild("other");
    other.setCells(kept.build().toByteString());

    assertThat(mapped(new Adoption(List.of(other.build())).leaveSomeToMend(cells, 0)))
        .isEqualTo(cells);
  }

  @Test
  void aSixteenthOfWhatOnlyAMirrorHasIsMappedAgain() throws IOException {
    assertThat(
            mapped(
                new Adoption(List.of(output(1, cells).setMirror(true).build()))
                    .leaveSomeToMend(cells, 0)))
        .hasSize(4);
  }

  @Test
  void theSmallestOfTooManyOutputsAreMappedAgain() throws IOException {
    List<FoundOutput> outputs =
        new ArrayList<>(List.of(output(100, cells.subList(42, 64)).build()));
    IntStream.range(0, 42).forEach(i -> outputs.add(output(i, cells.subList(i, i + 1)).build()));

    assertThat(mapped(new Adoption(outputs).leaveSomeToMend(cells, 0)))
        .hasSize(3)
        .isSubsetOf(cells.subList(0, 42));
  }
}

package roost.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.scan.MemoryJob.Plan;

class FragmentsTest extends ScanFixture {
  @ParameterizedTest
  @ValueSource(strings = {"", "--dosage DS --info --test recessive"})
  void aMendedPieceHasTheParquetOfAWholeOne(String more) throws IOException {
    flags = "--pheno-name Y,Z --format parquet " + more;
    table = "IID Y Z\nA 1.5 1\nB 2.25 0\nC 4 1\nD 3 0\nE 7.5 1\nF 5 0\n";
    records(
        record(1, "GT 0/1 ./. 1/1 0/0 0/1 0/0"),
        record(2, "GT 1/1 1/1 1/1 1/1 1/1 1/1"),
        "1 5 rs5 A <DEL> . . END=90 GT 0/0 0/1 1/1 0/0 0/1 0/0",
        record(6, "GT 0/1 0/0 1/1 0/0 0/1 0/0"),
        record(6, "GT 0/1 0/0 1/1 0/0 0/1 0/0"),
        "2 1 . A C . . PR GT 0/0 0/1 1/1 0/0 0/1 1/1",
        "Y 1 . A C . . . GT 1 1 0 0 1 0");

    MemoryJob whole = run(new Plan(1000, 1, 2));
    MemoryJob mended = run(new Plan(1000, 2, 2));

    assertThat(mended.names()).contains("part-00000", "part-00001").isEqualTo(whole.names());
    for (String name : whole.names()) {
      assertThat(mended.bytes(name)).as(name).isEqualTo(whole.bytes(name));
    }
  }
}

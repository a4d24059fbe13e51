package roost.system;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A result that has lost a part, as to a copy or a removal that stopped half way. */
class MissingPartTest extends AnalystsTools {
  @ParameterizedTest
  @CsvSource({"tsv, '', part-00002", "parquet, .parquet, part-00001"})
  void everyReaderRefusesIt(String format, String suffix, String part) throws Exception {
    String script =
        """
        result=/ann/%1$s
        awk 'BEGIN { print "IID Y" } { print $2, NR * 7 %% 11 }' c/small/few.fam | roost put - $result.tsv
        roost scan --input /ann/c/small --pheno $result.tsv --pheno-name Y --reduces 3 --format %1$s --output $result >&2
        roost export --ssf $result whole-%1$s.tsv.gz >&2
        roost rm $result/%2$s >&2
        exits 3 roost export --ssf $result cut.tsv.gz && cat err
        exits 3 roost results $result
        exits 3 roost cat $result
        """
            .formatted(format, part + suffix);
    assertThat(run(script)).contains("lacks " + part, "2 of 3");
  }

  @Test
  void partsWithoutRowsAndAnotherJobsOutputInsideAreNoLack() throws Exception {
    run(
        """
        awk 'BEGIN { print "IID Y Z" } { print $2, NR * 7 % 11, NR % 5 }' c/small/few.fam | roost put - /ann/two.tsv
        roost scan --input /ann/c/small --pheno /ann/two.tsv --pheno-name Y,Z --reduces 7 --region 1:5-7 \\
          --max-p 0.5 --plot plots --output /ann/two
        roost results /ann/two >two.tsv && roost cat /ann/two/Z
        echo row | roost put - /ann/two/mine/part-00000 && roost cat /ann/two/mine
        roost results /ann/two >beside.tsv
        cmp two.tsv beside.tsv
        roost rm /ann/two/Z/part-00000
        exits 3 roost cat /ann/two/Z
        """);
  }

  @Test
  void anotherJobsPartsAreNotCountedWithTheScans() throws Exception {
    run(
        """
        awk 'BEGIN { print "IID Y" } { print $2, NR * 7 % 11 }' c/small/few.fam | roost put - /ann/host.tsv
        roost scan --input /ann/c/small --pheno /ann/host.tsv --pheno-name Y --reduces 3 --output /ann/host
        roost results /ann/host >alone.tsv
        roost cat /ann/host | roost put - /ann/host/top/part-00000
        roost results /ann/host | cmp - alone.tsv
        roost results /ann/host/top >top.tsv
        """);
  }

  @Test
  void aTableThatHasLostAllItsPartsIsRefused() throws Exception {
    String script =
        """
        awk 'BEGIN { print "IID Y Z" } { print $2, NR * 7 % 11, NR % 5 }' c/small/few.fam | roost put - /ann/gone.tsv
        roost scan --input /ann/c/small --pheno /ann/gone.tsv --pheno-name Y,Z --reduces 1 --output /ann/gone >&2
        roost rm /ann/gone/Z/part-00000 >&2
        exits 3 roost results /ann/gone >rows.tsv && cat err
        roost results /ann/gone --pheno-name Y >rows.tsv
        roost rm /ann/gone/Y/part-00000 >&2
        exits 3 roost results /ann/gone --loci && cat err
        """;
    assertThat(run(script)).contains("lacks all parts of Z.", "lacks all parts of Y.");
  }
}

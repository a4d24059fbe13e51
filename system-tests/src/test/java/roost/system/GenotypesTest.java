package roost.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code roost genotypes}, read by the real plink2 and bcftools. */
@Timeout(300)
class GenotypesTest {
  @TempDir static Path scratch;
  private static TestCluster cluster;

  private static final String FUNCTIONS =
      """
      fetch() { rm -rf got; roost genotypes --output /$1 "${@:2}" && roost get /$1 got; }
      calls() { bcftools query -f '%CHROM %POS %REF %ALT %INFO/PR[ %SAMPLE=%GT]\\n' "$@"; }
      # Compares the columns that PLINK's table and the scan's have in common, and prints the rows.
      alike() {
        python3 - "$@" <<'END'
      import csv, math, sys
      def rows(path):
          table = csv.DictReader(open(path), delimiter="\\t")
          return {(r["#CHROM"], r["POS"], r["REF"], r["ALT"]): r for r in table}
      plink, scan = map(rows, sys.argv[1:3])
      assert plink.keys() == scan.keys(), plink.keys() ^ scan.keys()
      for key, row in scan.items():
          assert row["OBS_CT"] == plink[key]["OBS_CT"], key
          if row["BETA"] != "NA":
              assert math.isclose(float(row["T_STAT"]), float(plink[key]["T_STAT"]), rel_tol=2e-3, abs_tol=2e-3), key
      print(len(scan))
      END
      }
      """;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.start(scratch, "--racks=1", "--workers-per-rack=3");
    run(
        """
        mkdir batches tiny
        plink2 --dummy 1500 6000 0.02 acgt dosage-freq=0.5 --seed 1 --make-pgen --out all
        awk 'NR > 1 && NR <= 700 {print $1}' all.psam >first
        plink2 --pfile all --keep first --export vcf bgz vcf-dosage=DS-force --out batches/a
        plink2 --pfile all --remove first --chr 1 --to-bp 5000 --make-pgen --out batches/b
        awk 'BEGIN {srand(1); print "IID\\tY"} NR > 1 {print $1 "\\t" rand()}' all.psam >pheno
        roost put batches /batches && roost put pheno /pheno

        head='##fileformat=VCFv4.2\\n##FORMAT=<ID=GT,Number=1,Type=String,Description="">\\n#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT'
        printf "$head a b\\nchr1 5 . A C,G . . . GT 0|1 2/2\\nchrX 9000000 . T A . . . GT 1 0/1\\nchrY 7 . G T . . . GT 1 .\\n" |
          sed '3,$s/ /\\t/g' >tiny/1.vcf
        printf "$head c \\"d,é\\n1 5 . C A . . PR GT 0/0 ./.\\n2 8 . G T . . PR GT 0/1 1/1\\n" | sed '3,$s/ /\\t/g' >tiny/2.vcf
        roost put tiny /tiny
        """);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void plinkGivesTheScansResultsFromEitherFormatWithDosagesAndFilters() throws Exception {
    String rows =
        run(
            """
            choice='--input /batches --dosage DS --min-maf 0.1 --max-missing 0.6'
            roost scan $choice --pheno /pheno --pheno-name Y --output /scan && roost cat /scan >scan.tsv
            glm() { plink2 "$@" --pheno pheno --glm allow-no-covars omit-ref --out glm >&2; alike glm.Y.glm.linear scan.tsv; }
            fetch pgen $choice --format pgen --json >report
            glm --pfile got/genotypes
            fetch vcf $choice --format vcf >&2
            glm --vcf got/genotypes.vcf.gz dosage=DS
            bcftools index got/genotypes.vcf.gz && bcftools index -n got/genotypes.vcf.gz
            python3 -c 'import json; r = json.load(open("report")); assert r["pieces"] > 1 and r["reused_input_bytes"], r'
            """);
    assertThat(rows.lines()).hasSize(3).allMatch(count -> Integer.parseInt(count) > 3000);
    assertThat(rows.lines().distinct()).hasSize(1);
  }

  @Test
  void batchesAreJoinedWithTheirPloidyAndProvisionalAlleles() throws Exception {
    assertThat(run("fetch joined --input /tiny --format vcf; calls got/genotypes.vcf.gz"))
        .isEqualTo(
            """
            1 5 A C . a=0/1 b=0/0 c=1/1 "d,é=./.
            1 5 A G . a=0/0 b=1/1 c=./. "d,é=./.
            2 8 G T 1 a=./. b=./. c=0/1 "d,é=1/1
            X 9000000 T A . a=1 b=0/1 c=./. "d,é=./.
            Y 7 G T . a=1 b=. c=. "d,é=.
            """);
    assertThat(
            run(
                """
                fetch flagged --input /tiny --format pgen --region 1 --region 2
                plink2 --pfile got/genotypes --validate --export vcf --out back >&2
                calls back.vcf
                """))
        .isEqualTo(
            """
            1 5 A C . a=0/1 b=0/0 c=1/1 "d,é=./.
            1 5 A G . a=0/0 b=1/1 c=./. "d,é=./.
            2 8 G T 1 a=./. b=./. c=0/1 "d,é=1/1
            """);
  }

  @Test
  void plinkConvertsTheVcfWhicheverRecordsHaveAnEndOrAProvisionalRef() throws Exception {
    assertThat(
            run(
                """
                mkdir mixed
                printf '##fileformat=VCFv4.2\\n#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT a b\\n' >top
                for record in '1 5 . A C . . .' '2 5 . A C . . PR' '3 5 . A <DEL> . . END=9'; do
                  echo "$record GT 0/1 0/0"
                done | cat top - | tr ' ' '\\t' >mixed/a.vcf
                roost put mixed /mixed
                n=0
                for other in 1 2 3 '2 --region 3'; do
                  fetch mixed$((++n)) --input /mixed --format vcf --region 1 --region $other >&2
                  plink2 --vcf got/genotypes.vcf.gz --make-pgen --out back >&2
                  bcftools view -Ob got/genotypes.vcf.gz | bcftools query -f '%END '
                done
                """))
        .isEqualTo("5 5 5 5 9 5 5 9 ");
  }

  @Test
  void listsChooseSamplesAndVariantsAndAnEmptyChoiceFails() throws Exception {
    assertThat(
            run(
                """
                echo c | roost put - /keep && echo 1:5:A:C | roost put - /extract
                fetch chosen --input /tiny --format vcf --keep /keep --extract /extract
                calls got/genotypes.vcf.gz
                ! fetch none --input /tiny --format vcf --region 7 2>&1
                """))
        .startsWith("1 5 A C . c=1/1\n")
        .contains("No variant is left");
  }

  @Test
  void aFilesetKeepsItsFamiliesAndSexes() throws Exception {
    assertThat(
            run(
                """
                mkdir families
                printf 'F 1 0 0 1 -9\\nF 2 0 0 2 -9\\nG 1 0 0 0 -9\\n' >families/a.fam
                printf '1 rs1 0 5 A C\\n' >families/a.bim
                printf '\\x6c\\x1b\\x01\\x38' >families/a.bed
                roost put families /families
                fetch related --input /families --format pgen
                cat got/genotypes.psam
                fetch related-vcf --input /families --format vcf
                calls got/genotypes.vcf.gz
                """))
        .isEqualTo("#FID\tIID\tSEX\nF\t1\t1\nF\t2\t2\nG\t1\tNA\n1 5 C A 1 F_1=1/1 2=0/1 G_1=0/0\n");
  }

  private static String run(String script) throws Exception {
    return new Shell(scratch, cluster).run(FUNCTIONS + script);
  }
}

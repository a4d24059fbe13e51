package roost.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The real bcftools, rclone, boto3 and tabix, on the S3 endpoint and on exported tables. */
class OtherToolsTest {
  private static final List<String> ODD_NAMES =
      List.of(
          "a/x",
          "a-1/x",
          "a.vcf",
          "a0",
          "a b+c",
          "100%",
          "%2F",
          "q?x=1&y#z",
          "<b>'\";",
          "~*\\=,",
          "tab\tand\r\nline",
          "\1",
          "é",
          "\uFF21",
          "😀",
          " ",
          "...");

  @TempDir static Path scratch;
  private static TestCluster cluster;
  private static Shell shell;
  private static String asAnn;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.start(scratch, "--racks=1", "--workers-per-rack=3", "--block-size=16m");
    shell = new Shell(scratch, cluster);
    cluster.ok("share", "/", "--read=@everyone", "--write=@everyone");
    cluster.ok("credential", "ann", scratch.resolve("ann.conf"));
    cluster.ok("credential", "bob", scratch.resolve("bob.conf"));
    byte[] big = new byte[40_000_003];
    new Random(1).nextBytes(big);
    Files.write(Files.createDirectory(scratch.resolve("tree")).resolve("big"), big);
    // The shell makes them, since this JVM's locale may not be able to.
    StringBuilder script = new StringBuilder("mkdir -p tree/many tree/odd/{a,a-1}\n");
    for (String name : ODD_NAMES) {
      String quoted = "'tree/odd/" + name.replace("'", "'\\''") + "'";
      script.append("echo %1$s > %1$s\n".formatted(quoted));
    }
    shell.run(
        script
            + """
            touch tree/odd/empty
            for i in {1000..2099}; do echo $i > tree/many/$i; done
            roost share / --read ann
            roost put tree /tree
            roost put /dev/null /hollow/empty/gone
            roost rm /hollow/empty/gone
            roost generate cohort --shape regions --bytes 3m --files 2 --samples 300 \\
              --case-control 1 --case-rate 0.3
            bcftools view -Oz -o indexed.vcf.gz "$(find cohort/vcf -type f -printf '%s %p\\n' |
              sort -n | tail -1 | cut -d' ' -f2)"
            tabix indexed.vcf.gz
            for file in indexed.vcf.gz* cohort; do roost put $file /$file; done
            """);
    // Too small a heap for stalled clients to keep what was read ahead for them.
    asAnn = "eval \"$(roost s3 env --conf ann.conf %s)\"\n".formatted(shell.serve("-J-Xmx256m s3"));
  }

  @AfterAll
  static void stop() {
    shell.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"lists", "reads", "empty_folders", "parts", "refusals", "stalls"})
  void boto3(String check) throws Exception {
    shell.run(asAnn + boto3Check(check));
  }

  @Test
  void bcftoolsReadsARegion() throws Exception {
    assertThat(shell.run(asAnn + regionQuery("s3+http")).lines()).hasSize(1);
  }

  @Test
  void rcloneCopiesAndChecks() throws Exception {
    String refused =
        shell.run(
            asAnn
                + """
                # rclone spells control characters in its own way.
                skip=(--exclude '*line' --exclude '␁')
                rclone lsf roost:roost/tree/many | cmp - <(ls tree/many)
                rclone copy "${skip[@]}" roost:roost/tree copied
                diff -r -x '*line' -x $'\\1' tree copied
                rclone check "${skip[@]}" roost:roost/tree copied
                rclone check "${skip[@]}" --download --s3-list-version 1 --fast-list roost:roost/tree copied
                rclone copy --create-empty-src-dirs roost:roost/hollow hollow
                test -d hollow/empty
                ! rclone copy --retries 1 ann.conf roost:roost/new 2>&1
                """);
    assertThat(refused).contains("AccessDenied", "roost put");
  }

  @Test
  void allThreeTrustANewKey() throws Exception {
    String url = shell.serve("s3 --conf ann.conf --node r1w1 --tls-key s3.p12");
    assertThat(url).startsWith("https://");
    String env = "eval \"$(roost s3 env %s --trust s3.p12.crt --conf %%s.conf)\"\n".formatted(url);
    shell.run(
        env.formatted("ann")
            + regionQuery("s3")
            + boto3Check("reads")
            + "rclone cat roost:roost/tree/big | cmp - tree/big");
    assertThat(shell.run(env.formatted("bob") + "! rclone lsf roost:roost 2>&1"))
        .contains("InvalidAccessKeyId");
  }

  /** Presigning resolves the endpoint, and sends nothing. */
  @Test
  void amazonsClientsChooseThisEndpointOrNone() throws Exception {
    assumeTrue(Files.exists(Path.of("/usr/bin/aws")), "The package awscli is not installed");
    String chosen =
        shell.run(
            "export AWS_ENDPOINT_URL_S3=http://127.0.0.1:1\n"
                + asAnn
                + """
                boto='import boto3; print(boto3.client("s3").meta.endpoint_url)'
                refusal='ignores AWS_ENDPOINT_URL'
                { /usr/bin/aws s3 presign s3://roost/tree/big 2>&1 || true; } |
                  grep -F -e "$AWS_ENDPOINT_URL/roost/" -e "$refusal"
                { /usr/bin/python3 -c "$boto" 2>&1 || true; } |
                  grep -F -e "$AWS_ENDPOINT_URL" -e "$refusal"
                /usr/bin/aws --endpoint-url "$AWS_ENDPOINT_URL" s3 cp s3://roost/tree/big - |
                  cmp - tree/big
                """);
    assertThat(chosen.lines()).hasSize(2);
  }

  @Test
  void anUnsignedRequestIsRefused() throws Exception {
    String unsigned = "unset RCLONE_CONFIG_ROOST_{ACCESS_KEY_ID,SECRET_ACCESS_KEY}\n";
    assertThat(shell.run(asAnn + unsigned + "! rclone lsf roost:roost/tree 2>&1"))
        .contains("AccessDenied", "roost s3 env");
  }

  @Test
  void tabixIndexesBothFormsOfAnExport() throws Exception {
    shell.run(
        """
        roost scan --input /cohort/vcf --pheno /cohort/pheno.tsv --pheno-name PHENO1,CASE1 \\
          --reduces 3 --output /results
        for name in PHENO1 CASE1; do
          roost cat /results/$name > table
          roost export /results/$name $name.gz
          roost export --ssf /results/$name $name.ssf.gz
          zcat $name.gz | cmp - table
          tabix -S1 -s1 -b2 -e2 $name.gz
          tabix -S1 -s1 -b2 -e2 $name.ssf.gz
          read -r contig position _ < <(grep -vw NA table | sed -n 100p)
          awk -v c=$contig -v p=$position '$1 == c && $2 >= p' table > rows
          tabix $name.gz $contig:$position | cmp - rows
          tabix $name.ssf.gz $contig:$position | cut -f 2,3,5 | cmp - <(grep -vw NA rows | cut -f 2,6,8)
        done
        """);
    Path taken = scratch.resolve("CASE1.gz");
    assertThat(cluster.roost("export", "/results/PHENO1", taken).exitCode()).isEqualTo(4);
    assertThat(cluster.roost("export", "/results", scratch.resolve("both.gz")).err())
        .contains("--pheno-name CASE1");
    assertThat(scratch).isDirectoryNotContaining("glob:**/{both.gz,.roost-*}");
  }

  @Test
  void aResultThatMaxPHasCutIsNotPassedOffAsWhole() throws Exception {
    shell.run(
        """
        roost scan --input /cohort/vcf --pheno /cohort/pheno.tsv --pheno-name PHENO1,CASE1 \\
          --max-p 0.1 --output /cut
        for result in '/cut --pheno-name PHENO1' /cut/PHENO1; do
          if roost export --for ldsc $result cut.gz 2> said; then exit 1; fi
          grep -q -e --partial said
        done
        roost export --for ldsc --partial /cut/PHENO1 cut.gz
        roost export /cut/PHENO1 own.gz
        """);
  }

  @Test
  void keptGenotypesDependOnTheReferenceGenome() throws Exception {
    shell.run(
        """
        printf 'IID Y\\nA 1.5\\nB 2.5\\nC 7\\n' | roost put - /fasta/pheno.txt
        echo '#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT A B C
        1 4 . AA A . . . GT 0/0 0/1 1/1' | tr ' ' '\\t' | roost put - /fasta/a.vcf
        for bases in CAAAA:1 GGCAA:3; do
          printf '>chr1\\n%s\\n' ${bases%:*} | bgzip | roost put - /fasta/ref.fa.gz
          roost scan --input /fasta/a.vcf --pheno /fasta/pheno.txt --pheno-name Y \\
            --fasta /fasta/ref.fa.gz --output /fasta/$bases
          test "$(roost cat /fasta/$bases | tail -1 | cut -f 2)" = ${bases#*:}
          roost rm /fasta/ref.fa.gz
        done
        """);
  }

  @Test
  void parquetGivesWhatTextGives() throws Exception {
    shell.run(
        """
        scan='roost scan --input /cohort/vcf --pheno /cohort/pheno.tsv --pheno-name PHENO1,CASE1 --reduces 3'
        for format in tsv parquet; do
          $scan --format $format --output /$format --plot $format/plots
          roost export /$format $format/tables
          roost export /$format --ssf --pheno-name CASE1 $format/ssf.gz
          roost results /$format | sort > $format/all
          read -r _ contig position _ < <(sed -n 100p $format/all)
          roost results /$format --region $contig:$position-$position | sort > $format/variant
          roost results /$format --max-p 0.1 --pheno-name PHENO1 > $format/hits
        done
        diff -r tsv parquet
        roost cat /tsv/CASE1 | cmp - <(zcat parquet/tables/CASE1.tsv.gz)
        awk -v c=$contig -v p=$position '$1 == "PHENO" || $2 == c && $3 == p' tsv/all | cmp - tsv/variant
        $scan --format parquet --output /again --no-reuse
        cmp <(roost cat /parquet) <(roost cat /again)
        """);
    assertThat(cluster.roost("results", "/parquet", "--pheno-name=X").exitCode()).isEqualTo(3);
  }

  /** Compares a region from the middle of the file, and prints it. */
  private static String regionQuery(String scheme) {
    return """
    bcftools query -f '%CHROM %POS\\n' indexed.vcf.gz > sites
    region=$(awk -v n=$(wc -l < sites) 'NR == int(n / 2) {print $1 ":" $2 "-" $2 + 100000}' sites)
    bcftools view -H -r $region indexed.vcf.gz > wanted
    test -s wanted
    (cd "$(mktemp -d -p .)"; bcftools view -H -r $region SCHEME://roost/indexed.vcf.gz) | cmp - wanted
    echo $region
    """
        .replace("SCHEME", scheme);
  }

  private static String boto3Check(String check) {
    return Shell.python("checks.py", check);
  }
}

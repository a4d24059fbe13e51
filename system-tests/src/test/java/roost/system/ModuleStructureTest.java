package roost.system;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import roost.runner.input.Build;
import roost.scan.decoding.KeptGenotypes;

/** Holds the code to the dependencies that docs/architecture.md draws. */
class ModuleStructureTest {
  private static final JavaClasses CLASSES = new ClassFileImporter().importPackages("roost");
  private static final Set<String> MAY_USE_ANYTHING = Set.of("cli", "system");

  private static final Map<String, Set<String>> MAY_USE =
      Map.ofEntries(
          Map.entry("api", Set.of()),
          Map.entry("testing", Set.of()),
          Map.entry("formats", Set.of("api")),
          Map.entry("scan", Set.of("api", "formats")),
          Map.entry("stream", Set.of("api", "formats")),
          Map.entry("examples", Set.of("api", "formats")),
          Map.entry("cohort", Set.of("formats")),
          Map.entry("wire", Set.of()),
          Map.entry("folders", Set.of("wire")),
          Map.entry("web", Set.of("wire")),
          Map.entry("throttle", Set.of("wire")),
          Map.entry("client", Set.of("wire", "folders", "throttle")),
          Map.entry("s3", Set.of("wire", "client")),
          Map.entry("mount", Set.of("wire", "client")),
          Map.entry(
              "each",
              Set.of("wire", "folders", "throttle", "client", "api", "runner", "stream", "mount")),
          Map.entry("consensus", Set.of("wire", "folders")),
          Map.entry("scheduler", Set.of("wire")),
          Map.entry("meta", Set.of("wire", "consensus", "scheduler")),
          Map.entry("store", Set.of("wire", "folders", "throttle", "client")),
          Map.entry("shuffle", Set.of("wire", "folders", "throttle", "api")),
          Map.entry("runner", Set.of("wire", "folders", "throttle", "client", "api", "shuffle")),
          Map.entry("worker", Set.of("wire", "folders", "throttle", "client", "store", "shuffle")));

  @Test
  void modulesUseOnlyWhatLiesBelowThem() {
    Map<String, Set<String>> used = new TreeMap<>();
    for (JavaClass source : CLASSES) {
      Set<String> targets = used.computeIfAbsent(module(source), _ -> new TreeSet<>());
      source.getDirectDependenciesFromSelf().stream()
          .map(dependency -> dependency.getTargetClass().getBaseComponentType())
          .filter(target -> target.getPackageName().startsWith("roost."))
          .map(ModuleStructureTest::module)
          .filter(target -> !target.equals(module(source)))
          .forEach(targets::add);
    }
    used.keySet().removeAll(MAY_USE_ANYTHING);

    assertThat(used.keySet()).isEqualTo(MAY_USE.keySet());
    used.forEach(
        (module, targets) -> assertThat(targets).as(module).isSubsetOf(MAY_USE.get(module)));
  }

  @Test
  void packagesHaveNoCycle() {
    slices().assignedFrom(new Layers()).should().beFreeOfCycles().check(CLASSES);
  }

  /** Each package is a layer, except where the released API keeps two in one. */
  private static final class Layers implements SliceAssignment {
    private static final Pattern BELOW_THE_CLIENT =
        Pattern.compile(
            "roost\\.client\\.(File(Location|Names|Range|Reader)|MemoryFile|Progress|RangeScan"
                + "|ReadMeter|RoostOutputStream|Upload)(\\$.*)?");
    private static final Pattern ABOVE_RPC =
        Pattern.compile(
            "roost\\.wire\\.(CommandDates|LeaderSearch|MemberList|MetaClient|ReadSpread)(\\$.*)?");

    @Override
    public SliceIdentifier getIdentifierOf(JavaClass type) {
      if (!type.getName().startsWith("roost.")) {
        return SliceIdentifier.ignore();
      }
      boolean apart =
          BELOW_THE_CLIENT.matcher(type.getName()).matches()
              || ABOVE_RPC.matcher(type.getName()).matches();
      return SliceIdentifier.of(type.getPackageName() + (apart ? ", second layer" : ""));
    }

    @Override
    public String getDescription() {
      return "packages";
    }
  }

  @Test
  void onlyConsensusKnowsRatisAndRocksDb() {
    noClasses()
        .that()
        .resideOutsideOfPackage("roost.consensus..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("org.apache.ratis..", "org.rocksdb..")
        .check(CLASSES);
  }

  /** The Hadoop connector has the client without the throttle, which needs Java 25. */
  @Test
  void onlyAClientOnAWorkerKnowsTheThrottle() {
    noClasses()
        .that()
        .resideInAPackage("roost.client..")
        .and()
        .haveNameNotMatching(".*\\.(RoostClient|LocalBlocks)")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("roost.throttle..")
        .check(CLASSES);
  }

  @Test
  void theCheckOfAScanSharesNoCodeWithIt() {
    noClasses()
        .that()
        .resideInAPackage("roost.cohort..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("roost\\.formats\\.(?!Bgzf$).*")
        .check(CLASSES);
  }

  private static String module(JavaClass type) {
    return type.getPackageName().split("\\.", -1)[1];
  }

  @Test
  void keptOutputIsBoundToAllCodeThatTheScansMapperReachesAndNotToItsStatistics() {
    assertThat(CLASSES.get(KeptGenotypes.class).getTransitiveDependenciesFromSelf())
        .map(use -> use.getTargetClass().getBaseComponentType())
        .filteredOn(type -> type.getName().startsWith("roost."))
        .contains(CLASSES.get("roost.scan.vcf.VcfReader"))
        .allMatch(ModuleStructureTest::bindsKeptOutput);
    assertThat(
            List.of(
                "roost.scan.stats.Firth",
                "roost.scan.casecontrol.NullFitter",
                "roost.scan.cells.Row",
                "roost.scan.support.DoubleStore",
                "roost.scan.ScanJob",
                "roost.cli.Main"))
        .map(name -> CLASSES.get(name))
        .noneMatch(ModuleStructureTest::bindsKeptOutput);
  }

  private static boolean bindsKeptOutput(JavaClass type) {
    String source = type.getSource().orElseThrow().getUri().toString();
    String mavenModule = source.replaceAll(".*/([^/]+)/target/.*", "$1");
    return Build.includes(mavenModule, type.getName().replace('.', '/'));
  }
}

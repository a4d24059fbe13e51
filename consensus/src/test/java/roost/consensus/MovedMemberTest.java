package roost.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.folders.Trees;
import roost.wire.members.Census;
import roost.wire.methods.MemberMethods;
import roost.wire.proto.ReplaceRequest;
import roost.wire.rpc.Rpc;

/** The member c has been replaced by one at another address, and nobody's list says so. */
class MovedMemberTest {
  private static final List<String> MOVED = List.of("c");
  private static final String OLD_WAY = "to c";
  private static final String NEW_WAY = "to the new c";

  private TestGroup group;
  private SortedMap<String, String> oldAddresses;
  private SortedMap<String, String> newAddresses;

  @BeforeEach
  void replace(@TempDir Path root) throws IOException {
    group = new TestGroup(root, 3);
    oldAddresses = group.startAtSharedAddresses();
    group.write(10);
    group.assertAllHoldAcknowledged();
    group.stop(MOVED);
    group.backUp(MOVED);
    group.wipe(MOVED);
    group.isolate(OLD_WAY);
    String address = group.relay(NEW_WAY, "c").address();
    newAddresses = new TreeMap<>(oldAddresses);
    newAddresses.put("c", address);
    group.start("c", newAddresses);
    group.call(
        group.leader().name,
        MemberMethods.REPLACE,
        ReplaceRequest.newBuilder().setName("c").setAddress(address).build());
    group.assertAllHoldAcknowledged();
  }

  @AfterEach
  void stop() throws IOException {
    group.close();
  }

  @ParameterizedTest(name = "b has {0}")
  @ValueSource(strings = {"its log", "an empty folder"})
  void aMoveThatNoStateHoldsIsFoundInTheLog(String folder) throws IOException {
    group.stopAll();
    forgetStates();
    group.wipe(folder.equals("its log") ? List.of() : List.of("b"));

    startWith(newAddresses);

    group.assertAllHoldAcknowledged();
  }

  @ParameterizedTest(name = "emptied: [{0}], power cut: {1}")
  @CsvSource({"'', false", "'', true", "c, false", "ab, false"})
  void aMemberMovesBackByItsFilesAlone(String emptied, boolean powerCut) throws IOException {
    group.stopAll();
    if (powerCut) {
      forgetStates();
    }
    group.wipe(emptied.chars().mapToObj(Character::toString).toList());
    group.heal();
    group.isolate(NEW_WAY);

    startWith(oldAddresses);

    group.assertAllHoldAcknowledged();
    for (String name : group.names) {
      group.awaitTrue(
          name + " to apply the move back",
          () ->
              group
                  .node(name)
                  .status()
                  .getMovesOrThrow("c")
                  .getAddress()
                  .equals(oldAddresses.get("c")));
    }
  }

  @Test
  void theNodeThatWasReplacedStaysOut() throws Exception {
    group.stopAll();
    group.restore(MOVED);
    group.heal();
    group.isolate(NEW_WAY);

    startWith(oldAddresses);

    group.assertNobodyServes();
  }

  @Test
  void aCensusGoesByTheNamesThatNodesGive() {
    Map<String, String> shuffled =
        Map.of("a", oldAddresses.get("c"), "b", oldAddresses.get("a"), "c", oldAddresses.get("b"));
    try (Rpc rpc = new Rpc(TestNode.SECURITY)) {
      Census census = Census.take(shuffled, rpc);

      assertThat(census.addresses()).isEqualTo(newAddresses);
      assertThat(census.members())
          .hasSize(3)
          .allSatisfy((name, status) -> assertThat(status.getName()).isEqualTo(name));
      assertThat(census.unanswered()).isEmpty();
    }
  }

  /** As after a power cut before the first flush. */
  private void forgetStates() throws IOException {
    for (String name : group.names) {
      Trees.delete(group.folder(name).resolve("replica-1/state"));
    }
  }

  private void startWith(SortedMap<String, String> addressesOfC) throws IOException {
    group.start("a", oldAddresses);
    group.start("b", oldAddresses);
    group.start("c", addressesOfC);
  }
}

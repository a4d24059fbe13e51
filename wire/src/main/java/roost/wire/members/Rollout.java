package roost.wire.members;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import roost.wire.proto.MemberStatus;
import roost.wire.proto.Software;
import roost.wire.proto.UpgradeState;

/** What every node of a cluster runs, and whether a newer stored format may begin. */
public record Rollout(int activeFormat, List<Node> nodes) {
  private static final int MOST_NAMED = 10;

  /** The software is empty if the node hasn't said what it runs. */
  public record Node(String name, Software software) {}

  public static Rollout of(Census census, UpgradeState state) {
    List<Node> nodes = new ArrayList<>();
    for (String name : census.addresses().keySet()) {
      MemberStatus member = census.members().getOrDefault(name, MemberStatus.getDefaultInstance());
      nodes.add(new Node(name, member.getSoftware()));
    }
    new TreeMap<>(state.getWorkersMap()).forEach((name, runs) -> nodes.add(new Node(name, runs)));
    return new Rollout(state.getActiveFormat(), nodes);
  }

  /** The newest format that any node reads. */
  public int newestFormat() {
    return nodes.stream()
        .mapToInt(node -> node.software.getFormat())
        .reduce(activeFormat, Math::max);
  }

  public boolean isFinished() {
    return newestFormat() == activeFormat;
  }

  /** The nodes that are not known to read the newest format. */
  public List<String> behind() {
    int newest = newestFormat();
    return nodes.stream()
        .filter(node -> node.software.getFormat() < newest)
        .map(Node::name)
        .toList();
  }

  /** Says that a format waits for these nodes. */
  public static String waitsFor(int format, List<String> names) {
    int named = Math.min(names.size(), MOST_NAMED);
    return "Format %d waits for nodes that are silent or run an older Roost: %s%s"
        .formatted(
            format,
            String.join(", ", names.subList(0, named)),
            named < names.size() ? " and " + (names.size() - named) + " more" : "");
  }
}

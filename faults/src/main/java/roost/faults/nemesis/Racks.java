package roost.faults.nemesis;

import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * A switch for each rack, whose uplink leads to the clients' router and nowhere else. Racks are
 * routed: over bridges alone, the kernel slows a sender whose packets queue at an uplink, as no
 * real switch can.
 */
final class Racks {
  static final String CLIENTS_IP = "10.0.0.1";
  static final List<String> NAMES = List.of("r1", "r2", "r3");

  private Racks() {}

  static void build() throws IOException, InterruptedException {
    Shell.run(
        """
        ip link set lo up
        ip address add $1/32 dev lo
        echo 1 >/proc/sys/net/ipv4/ip_forward
        """,
        CLIENTS_IP);
    for (String rack : NAMES) {
      Shell.run(
          """
          ip netns add $1
          ip link add name $1 up type veth peer name uplink netns $1
          ip route add $2.0/24 via $2.254 dev $1 onlink src $3
          ip -n $1 link add name switch up type bridge
          ip -n $1 address add $2.254/24 dev switch
          ip -n $1 link set lo up
          ip -n $1 link set uplink up
          ip -n $1 route add default via $3 dev uplink onlink
          nsenter --net=/run/netns/$1 sh -c 'echo 1 >/proc/sys/net/ipv4/ip_forward'
          """,
          rack,
          subnet(rack),
          CLIENTS_IP);
    }
  }

  static String ip(String rack, int host) {
    return subnet(rack) + "." + host;
  }

  /** Gives a machine a network namespace by its name. */
  static void plugIn(String machine, String rack, String ip)
      throws IOException, InterruptedException {
    Shell.run(
        """
        ip netns add $1
        ip -n $2 link add name $1 master switch up type veth peer name eth0 netns $1
        ip -n $1 address add $3/24 dev eth0
        ip -n $1 link set eth0 up
        ip -n $1 link set lo up
        ip -n $1 route add default via $4.254
        """,
        machine,
        rack,
        ip,
        subnet(rack));
  }

  /** Gives each way of every uplink that rate, and one queue that drops when it is full. */
  static void capUplinks(int megabits, int queueMillis) throws IOException, InterruptedException {
    onUplinks(
        "qdisc replace",
        "root tbf rate %dmbit burst 32kb latency %dms".formatted(megabits, queueMillis));
  }

  /** Gives a machine's new connections to other racks CUBIC, or else the host's kind of TCP. */
  static void useCubic(String machine, String rack, boolean cubic)
      throws IOException, InterruptedException {
    String tcp = cubic ? "congctl cubic" : "";
    Shell.run("ip -n $1 route replace default via $2.254 $3", machine, subnet(rack), tcp);
  }

  /** Of all that passes from one rack to another. */
  static void losePackets(int percent) throws IOException, InterruptedException {
    filterRouter("forward", "numgen random mod 100 < " + percent + " drop");
  }

  /** The clients are on the router, so its {@code input} hook has what they receive. */
  static void filterRouter(String hook, String rule) throws IOException, InterruptedException {
    Shell.run("nft \"$1\"", table("ip", hook, rule));
  }

  /** Applies a rule to what enters a rack. */
  static void filterUplink(String rack, String rule) throws IOException, InterruptedException {
    nft(rack, table("ip", "forward", "iifname uplink " + rule));
  }

  /** Applies a rule to what passes a rack's switch. */
  static void filterSwitch(String rack, String rule) throws IOException, InterruptedException {
    nft(rack, table("bridge", "prerouting", rule));
  }

  static void unfilter() throws IOException, InterruptedException {
    Shell.run("nft flush ruleset");
    for (String rack : NAMES) {
      nft(rack, "flush ruleset");
    }
  }

  static String table(String family, String hook, String rule) {
    return "table %s faults { chain at_%s { type filter hook %2$s priority 0; %s; }; }"
        .formatted(family, hook, rule);
  }

  static void nft(String namespace, String command) throws IOException, InterruptedException {
    Shell.run("nsenter --net=/run/netns/$1 nft \"$2\"", namespace, command);
  }

  static void restoreUplinks() throws IOException, InterruptedException {
    unfilter();
    onUplinks("qdisc del", "root");
  }

  /** How many packets the capped uplinks have dropped. */
  static long drops() throws IOException, InterruptedException {
    return ofEachQueue("drops").sum();
  }

  static long longestQueueBytes() throws IOException, InterruptedException {
    return ofEachQueue("backlog").max().orElse(0);
  }

  private static LongStream ofEachQueue(String counter) throws IOException, InterruptedException {
    return Pattern.compile("\"" + counter + "\":(\\d+)")
        .matcher(onUplinks("-json -s qdisc show", ""))
        .results()
        .mapToLong(found -> Long.parseLong(found.group(1)));
  }

  private static String onUplinks(String command, String arguments)
      throws IOException, InterruptedException {
    return Shell.run(
        "for rack in $1; do tc $2 dev $rack $3; tc -n $rack $2 dev uplink $3; done",
        String.join(" ", NAMES),
        command,
        arguments);
  }

  private static String subnet(String rack) {
    return "10.0." + (NAMES.indexOf(rack) + 1);
  }
}

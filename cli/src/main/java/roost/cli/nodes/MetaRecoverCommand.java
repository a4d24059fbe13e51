package roost.cli.nodes;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import roost.cli.ConfOption;
import roost.client.ClientConfig;
import roost.wire.MetaClient;
import roost.wire.methods.MemberMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.RecoverReply;
import roost.wire.rpc.Rpc;

/** {@code roost meta recover}. */
@Command(
    name = "recover",
    description = {
      "Go on without the metadata nodes that don't answer, from the best log of those that do.",
      "At least three must be running. Nothing is lost if each has its latest folder. If some have"
          + " empty or old ones, changes that only the absent nodes hold are lost for good."
    },
    footer = "%nExample:%n  roost meta recover --conf client.conf")
public final class MetaRecoverCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(40);
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  @Mixin ConfOption conf = new ConfOption();

  @Override
  public Integer call() throws IOException {
    ClientConfig config = conf.config();
    RecoverReply reply;
    try (Rpc rpc = config.rpc()) {
      reply =
          new MetaClient(rpc, config.metaAddresses(), PATIENCE)
              .change(
                  address ->
                      rpc.call(
                          address, MemberMethods.RECOVER, Empty.getDefaultInstance(), TIMEOUT));
    }
    if (reply.getAbsentCount() == 0) {
      System.out.printf("No recovery was needed: %s leads.%n", reply.getLeader());
    } else {
      System.out.printf(
          "Recovered without %s: %s leads. Start or replace the absent nodes.%n"
              + "Workers delete nothing until you run `roost meta resume`.%n",
          String.join(", ", reply.getAbsentList()), reply.getLeader());
    }
    return 0;
  }
}

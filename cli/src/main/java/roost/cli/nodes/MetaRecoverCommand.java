package roost.cli.nodes;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import roost.cli.options.ConfOption;
import roost.client.ClientConfig;
import roost.wire.MetaClient;
import roost.wire.RoostException;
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
  private static final Duration QUIET_WAIT = Duration.ofSeconds(10);
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  @Mixin ConfOption conf = new ConfOption();

  private boolean lostReply;

  @Override
  public Integer call() throws IOException {
    ClientConfig config = conf.config();
    RecoverReply reply;
    Thread notice = Thread.startVirtualThread(MetaRecoverCommand::explainTheWait);
    try (Rpc rpc = config.rpc()) {
      reply = new MetaClient(rpc, config.metaAddresses(), PATIENCE).change(at -> recover(rpc, at));
    } finally {
      notice.interrupt();
    }
    if (reply.getAbsentCount() > 0) {
      System.out.printf(
          "Recovered without %s: %s leads. Start or replace the absent nodes.%n"
              + "Workers delete nothing until you run `roost meta resume`.%n",
          String.join(", ", reply.getAbsentList()), reply.getLeader());
    } else if (lostReply) {
      System.out.printf(
          "%s leads. A reply was lost: `roost status` says whether there was a recovery.%n",
          reply.getLeader());
    } else {
      System.out.printf("No recovery was needed: %s leads.%n", reply.getLeader());
    }
    return 0;
  }

  private RecoverReply recover(Rpc rpc, String address) throws RoostException {
    try {
      return rpc.callWhileAlive(address, MemberMethods.RECOVER, Empty.getDefaultInstance());
    } catch (RoostException e) {
      lostReply |= e.isLostReply();
      throw e;
    }
  }

  private static void explainTheWait() {
    try {
      Thread.sleep(QUIET_WAIT);
      System.err.println(
          "Waiting for a leader, which must first fill the nodes that have empty or old folders."
              + " Ending this command does not stop the recovery.");
    } catch (InterruptedException answered) {
      // There was no wait to explain.
    }
  }
}

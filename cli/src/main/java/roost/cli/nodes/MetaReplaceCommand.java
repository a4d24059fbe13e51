package roost.cli.nodes;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import roost.cli.options.ConfOption;
import roost.wire.MetaClient;
import roost.wire.methods.MemberMethods;
import roost.wire.proto.ReplaceRequest;

/** {@code roost meta replace}. */
@Command(
    name = "replace",
    description = {
      "Give the place of a metadata node that is gone for good to one at a new address.",
      "Start the new node under the same name, on an empty folder, before or after this command."
    },
    footer = "%nExample:%n  roost meta replace meta3 m6:7000")
public final class MetaReplaceCommand implements Callable<Integer> {
  @Mixin ConfOption conf = new ConfOption();

  @Parameters(index = "0", paramLabel = "NAME", description = "The lost node's name.")
  String name = "";

  @Parameters(index = "1", paramLabel = "HOST:PORT", description = "The new node's address.")
  String address = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    ReplaceRequest request = ReplaceRequest.newBuilder().setName(name).setAddress(address).build();
    conf.onMeta(
        meta ->
            meta.change(
                at ->
                    meta.rpc()
                        .call(at, MemberMethods.REPLACE, request, MetaClient.MEMBER_TIMEOUT)));
    System.out.printf(
        "%s is now at %s. Put that address in all nodes' and clients' files.%n", name, address);
    return 0;
  }
}

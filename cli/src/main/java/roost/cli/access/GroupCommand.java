package roost.cli.access;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import roost.cli.options.ConfOption;
import roost.client.Access;
import roost.wire.proto.AnalystGroup;

/** {@code roost group}. */
@Command(
    name = "group",
    description = {
      "Change a group of analysts, as an admin. With no option, print its members.",
      "With no name, print all groups."
    },
    footer = {"%nExample:", "  roost group lab --add alice,bob --conf admin.conf"})
public final class GroupCommand implements Callable<Integer> {
  @Mixin ConfOption conf = new ConfOption();

  @Parameters(arity = "0..1", paramLabel = "NAME", description = "A share names it as @NAME.")
  String name = "";

  @Option(names = "--add", paramLabel = "ANALYST", split = ",", description = "New members.")
  List<String> added = new ArrayList<>();

  @Option(
      names = "--remove",
      paramLabel = "ANALYST",
      split = ",",
      description = "Members who leave it.")
  List<String> removed = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    String group = name.replaceFirst("^@", "");
    return conf.onMeta(
        meta -> {
          Access access = new Access(meta);
          if (!added.isEmpty() || !removed.isEmpty()) {
            access.changeGroup(group, added, removed);
            return 0;
          }
          for (AnalystGroup each : access.people().getGroupsList()) {
            if (group.isEmpty()) {
              System.out.println(each.getName() + "  " + String.join(",", each.getMembersList()));
            } else if (each.getName().equals(group)) {
              each.getMembersList().forEach(System.out::println);
            }
          }
          return 0;
        });
  }
}

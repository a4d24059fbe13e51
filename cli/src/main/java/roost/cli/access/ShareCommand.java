package roost.cli.access;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import roost.cli.options.ConfOption;
import roost.client.Access;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.PathRights;
import roost.wire.proto.Shares;

/** {@code roost share}. */
@Command(
    name = "share",
    description = {
      "Say who may read or write a folder and all below it. With no option, print who may.",
      "WHO is an analyst, @GROUP or @everyone. Writing does not include reading others' files."
    },
    footer = {
      "%nExample:",
      "  roost share /alice/cohort --read @lab --write bob",
      "  roost share /alice --revoke bob"
    })
public final class ShareCommand implements Callable<Integer> {
  @Mixin ConfOption conf = new ConfOption();

  @Parameters(paramLabel = "PATH", description = "A folder.")
  String path = "";

  @Option(
      names = "--read",
      paramLabel = "WHO",
      split = ",",
      description = "Let them list, read and scan it.")
  List<String> readers = new ArrayList<>();

  @Option(
      names = "--write",
      paramLabel = "WHO",
      split = ",",
      description = "Let them add files, and use their own.")
  List<String> writers = new ArrayList<>();

  @Option(
      names = "--revoke",
      paramLabel = "WHO",
      split = ",",
      description = "First take their shares of it. Unless it is /, also those below it.")
  List<String> revoked = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    return conf.onMeta(
        meta -> {
          Access access = new Access(meta);
          if (readers.isEmpty() && writers.isEmpty() && revoked.isEmpty()) {
            print(access.rights(path));
          } else {
            access.change(path, readers, writers, revoked);
            warn(access);
          }
          return 0;
        });
  }

  private static void print(List<PathRights.Folder> folders) {
    for (PathRights.Folder folder : folders) {
      print("owner", folder.getOwner().isEmpty() ? List.of() : List.of(folder.getOwner()), folder);
      print("read", folder.getShares().getReadersList(), folder);
      print("write", folder.getShares().getWritersList(), folder);
    }
  }

  private static void print(String right, List<String> who, PathRights.Folder folder) {
    if (!who.isEmpty()) {
      System.out.printf("%-5s  %-24s  %s%n", right, String.join(",", who), folder.getPath());
    }
  }

  /** Of a change that does less than it seems to. */
  private void warn(Access access) throws IOException {
    Map<String, List<String>> groups = new HashMap<>();
    access
        .people()
        .getGroupsList()
        .forEach(group -> groups.put("@" + group.getName(), group.getMembersList()));
    groups.put("@everyone", revoked);
    Stream.concat(readers.stream(), writers.stream())
        .distinct()
        .filter(who -> who.startsWith("@") && !groups.containsKey(who))
        .forEach(
            who ->
                System.err.printf(
                    "%s has no members yet. An admin adds them with `roost group`.%n", who));
    for (String who : revoked) {
      if (!readers.contains(who) && !writers.contains(who)) {
        warnOfOtherRights(who, rightsIfVisible(access), groups);
      }
    }
  }

  /** An owner may have revoked her own right, or a share of a removed folder. */
  private List<PathRights.Folder> rightsIfVisible(Access access) throws IOException {
    try {
      return access.rights(path);
    } catch (RoostException e) {
      if (e.code() == ErrorCode.DENIED || e.code() == ErrorCode.NOT_FOUND) {
        return List.of();
      }
      throw e;
    }
  }

  private static void warnOfOtherRights(
      String who, List<PathRights.Folder> folders, Map<String, List<String>> groups) {
    for (PathRights.Folder folder : folders) {
      Shares shares = folder.getShares();
      Stream.of(List.of(folder.getOwner()), shares.getReadersList(), shares.getWritersList())
          .flatMap(List::stream)
          .distinct()
          .filter(name -> name.equals(who) || groups.getOrDefault(name, List.of()).contains(who))
          .forEach(
              name ->
                  System.err.printf(
                      "%s still has rights there, as %s on %s.%n", who, name, folder.getPath()));
    }
  }
}

package roost.cli.nodes;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import roost.cli.options.ConfOption;
import roost.consensus.backup.BackupFile;
import roost.wire.MetaClient;
import roost.wire.methods.MemberMethods;
import roost.wire.proto.Empty;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Rpc;

/** {@code roost meta backup}. */
@Command(
    name = "backup",
    description = {
      "Save the metadata of a running cluster, as of one moment, in a new local file.",
      "It holds names, block locations and job records, but not the files' bytes."
    },
    footer = "%nExample:%n  roost meta backup /backups/roost-$(date +%%F).gz")
public final class MetaBackupCommand implements Callable<Integer> {
  @Mixin ConfOption conf = new ConfOption();

  @Parameters(paramLabel = "FILE", description = "The file to make.")
  Path file = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    return conf.onMeta(meta -> meta.retry(address -> save(meta.rpc(), address)));
  }

  private int save(Rpc rpc, String address) throws IOException {
    Empty all = Empty.getDefaultInstance();
    try (Exchange pages = rpc.open(address, MemberMethods.BACKUP, all, MetaClient.MEMBER_TIMEOUT)) {
      BackupFile.write(file, pages);
    }
    return 0;
  }
}

package roost.cli;

import java.util.ArrayList;
import java.util.List;
import roost.cli.access.AuditCommand;
import roost.cli.access.CredentialCommand;
import roost.cli.access.GroupCommand;
import roost.cli.access.InitCommand;
import roost.cli.access.QuotaCommand;
import roost.cli.access.ShareCommand;
import roost.cli.access.WithdrawCommand;
import roost.cli.cohorts.GenerateCommand;
import roost.cli.cohorts.VerifyCommand;
import roost.cli.files.CatCommand;
import roost.cli.files.ChownCommand;
import roost.cli.files.DfCommand;
import roost.cli.files.DuCommand;
import roost.cli.files.ExportCommand;
import roost.cli.files.FsckCommand;
import roost.cli.files.GetCommand;
import roost.cli.files.InputsCommand;
import roost.cli.files.LocateCommand;
import roost.cli.files.LsCommand;
import roost.cli.files.Md5sumCommand;
import roost.cli.files.MvCommand;
import roost.cli.files.PutCommand;
import roost.cli.files.RestoreCommand;
import roost.cli.files.ResultsCommand;
import roost.cli.files.RmCommand;
import roost.cli.files.SnapshotCommand;
import roost.cli.files.TrashCommand;
import roost.cli.jobs.EachCommand;
import roost.cli.jobs.FitCommand;
import roost.cli.jobs.GenotypesCommand;
import roost.cli.jobs.ImportCommand;
import roost.cli.jobs.JobCommand;
import roost.cli.jobs.RunCommand;
import roost.cli.jobs.ScanCommand;
import roost.cli.jobs.StreamCommand;
import roost.cli.local.ClusterCommand;
import roost.cli.mount.MountCommand;
import roost.cli.nodes.CanStopCommand;
import roost.cli.nodes.DrainCommand;
import roost.cli.nodes.MaintainCommand;
import roost.cli.nodes.MetaCommand;
import roost.cli.nodes.StatusCommand;
import roost.cli.nodes.TokenCommand;
import roost.cli.nodes.UpgradeCommand;
import roost.cli.nodes.WorkerCommand;
import roost.cli.s3.S3Command;

/**
 * The commands. Reading a command's options takes milliseconds, so only the one asked for loads.
 */
final class Subcommands {
  private static final List<String> NAMES =
      List.of(
          "demo",
          "cluster",
          "init",
          "credential",
          "withdraw",
          "group",
          "share",
          "audit",
          "quota",
          "meta",
          "worker",
          "status",
          "drain",
          "can-stop",
          "maintain",
          "upgrade",
          "token",
          "put",
          "get",
          "cat",
          "results",
          "export",
          "s3",
          "mount",
          "ls",
          "md5sum",
          "du",
          "df",
          "rm",
          "trash",
          "restore",
          "mv",
          "chown",
          "snapshot",
          "inputs",
          "locate",
          "fsck",
          "scan",
          "fit",
          "genotypes",
          "stream",
          "each",
          "run",
          "import",
          "job",
          "generate",
          "verify",
          "completion",
          "version");

  private Subcommands() {}

  static List<Class<?>> neededFor(String[] args) {
    List<Class<?>> commands = new ArrayList<>();
    for (String name : args.length > 0 && NAMES.contains(args[0]) ? List.of(args[0]) : NAMES) {
      commands.add(named(name));
    }
    return commands;
  }

  private static Class<?> named(String name) {
    return switch (name) {
      case "demo" -> DemoCommand.class;
      case "cluster" -> ClusterCommand.class;
      case "init" -> InitCommand.class;
      case "credential" -> CredentialCommand.class;
      case "withdraw" -> WithdrawCommand.class;
      case "group" -> GroupCommand.class;
      case "share" -> ShareCommand.class;
      case "audit" -> AuditCommand.class;
      case "quota" -> QuotaCommand.class;
      case "meta" -> MetaCommand.class;
      case "worker" -> WorkerCommand.class;
      case "status" -> StatusCommand.class;
      case "token" -> TokenCommand.class;
      case "drain" -> DrainCommand.class;
      case "can-stop" -> CanStopCommand.class;
      case "maintain" -> MaintainCommand.class;
      case "upgrade" -> UpgradeCommand.class;
      case "put" -> PutCommand.class;
      case "get" -> GetCommand.class;
      case "cat" -> CatCommand.class;
      case "results" -> ResultsCommand.class;
      case "export" -> ExportCommand.class;
      case "s3" -> S3Command.class;
      case "mount" -> MountCommand.class;
      case "ls" -> LsCommand.class;
      case "rm" -> RmCommand.class;
      case "md5sum" -> Md5sumCommand.class;
      case "du" -> DuCommand.class;
      case "df" -> DfCommand.class;
      case "trash" -> TrashCommand.class;
      case "restore" -> RestoreCommand.class;
      case "chown" -> ChownCommand.class;
      case "snapshot" -> SnapshotCommand.class;
      case "inputs" -> InputsCommand.class;
      case "mv" -> MvCommand.class;
      case "locate" -> LocateCommand.class;
      case "fsck" -> FsckCommand.class;
      case "scan" -> ScanCommand.class;
      case "fit" -> FitCommand.class;
      case "genotypes" -> GenotypesCommand.class;
      case "stream" -> StreamCommand.class;
      case "each" -> EachCommand.class;
      case "run" -> RunCommand.class;
      case "import" -> ImportCommand.class;
      case "job" -> JobCommand.class;
      case "generate" -> GenerateCommand.class;
      case "verify" -> VerifyCommand.class;
      case "completion" -> CompletionCommand.class;
      case "version" -> VersionCommand.class;
      default -> throw new IllegalStateException("No class for command " + name);
    };
  }
}

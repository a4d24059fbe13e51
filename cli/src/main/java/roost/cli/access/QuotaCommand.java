package roost.cli.access;

import com.google.gson.stream.JsonWriter;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;
import roost.cli.files.Stdout;
import roost.cli.options.ConfOption;
import roost.cli.options.SizeConverter;
import roost.client.Access;
import roost.wire.proto.Account;
import roost.wire.proto.Quota;
import roost.wire.proto.Use;

/** {@code roost quota}. */
@Command(
    name = "quota",
    description = {
      "Limit what a folder or an owner may hold, as an admin. The trash, what only snapshots hold, and running jobs' output count.",
      "With no limit, print the use. With no PATH either, print every owner's."
    },
    footer = {
      "%nExample:",
      "  roost quota /alice --bytes 500g --files 1000000",
      "  roost quota --owner bob --bytes none"
    })
public final class QuotaCommand implements Callable<Integer> {
  private static final String NONE = "none";

  @Mixin ConfOption conf = new ConfOption();

  @Parameters(arity = "0..1", paramLabel = "PATH", description = "A folder.")
  @Nullable String path;

  @Option(
      names = "--owner",
      paramLabel = "NAME",
      description = "In place of PATH: all that this analyst has, anywhere.")
  @Nullable String owner;

  @Option(
      names = "--bytes",
      paramLabel = "SIZE",
      description = "Such as 500g, or none. Each file counts once, whatever its copies.")
  @Nullable String bytes;

  @Option(names = "--files", paramLabel = "N", description = "A number, or none.")
  @Nullable String files;

  @Option(
      names = "--json",
      description =
          "One object a line: path or owner, bytes, files, trash_bytes, quota_bytes and quota_files.")
  boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    boolean sets = bytes != null || files != null;
    if (path == null ? sets && owner == null : owner != null) {
      throw new IllegalArgumentException("Name either a folder or an --owner");
    }
    Account.Builder account = Account.newBuilder();
    Optional.ofNullable(path).ifPresent(account::setPath);
    Optional.ofNullable(owner).ifPresent(account::setOwner);
    Quota change = change();
    return conf.onMeta(
        meta -> {
          if (sets) {
            new Access(meta).setQuota(account.build(), change);
            return 0;
          }
          List<Use> uses = new Access(meta).use(account.build());
          if (uses.isEmpty() && path != null) {
            System.err.println("No folder's quota applies to " + path);
          }
          return Stdout.lines(
              out -> {
                for (Use use : uses) {
                  print(use, out);
                }
              });
        });
  }

  private Quota change() {
    Quota.Builder change = Quota.newBuilder();
    if (bytes != null) {
      change.setBytes(bytes.equals(NONE) ? -1 : size(bytes));
    }
    if (files != null) {
      if (!files.matches(NONE + "|\\d{1,18}")) {
        throw new IllegalArgumentException("--files takes a number or none, not '" + files + "'");
      }
      change.setFiles(files.equals(NONE) ? -1 : Long.parseLong(files));
    }
    return change.build();
  }

  private static long size(String text) {
    try {
      return new SizeConverter().convert(text);
    } catch (TypeConversionException e) {
      throw new IllegalArgumentException("--bytes: " + e.getMessage(), e);
    }
  }

  private void print(Use use, Stdout.Lines out) throws IOException {
    Account account = use.getAccount();
    String name = account.hasOwner() ? account.getOwner() : account.getPath();
    Quota quota = use.getQuota();
    if (json) {
      JsonWriter line =
          out.jsonLine().beginObject().name(account.hasOwner() ? "owner" : "path").value(name);
      line.name("bytes")
          .value(use.getBytes())
          .name("files")
          .value(use.getFiles())
          .name("trash_bytes")
          .value(use.getRemovedBytes());
      line.name("quota_bytes").value(quota.hasBytes() ? Long.valueOf(quota.getBytes()) : null);
      line.name("quota_files")
          .value(quota.hasFiles() ? Long.valueOf(quota.getFiles()) : null)
          .endObject();
    } else {
      out.text(
          String.format(
              Locale.ROOT,
              "%,d%s bytes (%,d in the trash)  %,d%s files  %s",
              use.getBytes(),
              limit(quota.hasBytes(), quota.getBytes()),
              use.getRemovedBytes(),
              use.getFiles(),
              limit(quota.hasFiles(), quota.getFiles()),
              name));
    }
    out.endLine();
  }

  private static String limit(boolean set, long limit) {
    return set ? String.format(Locale.ROOT, " of %,d", limit) : "";
  }
}

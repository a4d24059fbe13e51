package roost.cli.access;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import roost.cli.options.ConfOption;
import roost.client.Access;

/** {@code roost withdraw}. */
@Command(
    name = "withdraw",
    description = {
      "Void an analyst's credential, tokens and S3 keys, and fail her running jobs. For admins.",
      "With no name, print who has been withdrawn."
    },
    footer = {"%nExample:", "  roost withdraw alice --conf admin.conf"})
public final class WithdrawCommand implements Callable<Integer> {
  @Mixin ConfOption conf = new ConfOption();

  @Parameters(arity = "0..1", paramLabel = "NAME", description = "The analyst.")
  @Nullable String name;

  @Option(names = "--undo", description = "Let her old credential work again.")
  boolean undo;

  @Override
  public Integer call() throws IOException, InterruptedException {
    return conf.onMeta(
        meta -> {
          Access access = new Access(meta);
          if (name == null) {
            access.people().getWithdrawnList().forEach(System.out::println);
          } else if (undo) {
            access.readmit(name);
          } else {
            access.withdraw(name);
          }
          return 0;
        });
  }
}

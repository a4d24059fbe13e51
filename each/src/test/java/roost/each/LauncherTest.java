package roost.each;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import roost.api.TaskContext;

@Timeout(120)
class LauncherTest {
  @TempDir Path folder;

  @Test
  void stdoutThatCannotBeSavedFailsTheRunThoughItsProgramIgnoresThat() throws IOException {
    Path saved = folder.resolve("saved");
    try (Launcher launcher = new Launcher(context(), folder, Map.of())) {
      Launcher.Exit full = run(launcher, "/dev/full", "echo lost; true");
      assertThat(full.status()).hasValue(125);
      assertThat(full.output()).contains("No space left on device");
      assertThat(run(launcher, "" + folder, "echo lost").status()).hasValue(125);

      assertThat(run(launcher, "" + saved, "sleep 1000 & exit 3").status()).hasValue(3);
      assertThat(run(launcher, "" + saved, "echo a; echo b >/dev/stdout").status()).hasValue(0);
      assertThat(saved).hasContent("a\nb\n");
    }
  }

  private Launcher.Exit run(Launcher launcher, String stdout, String script) throws IOException {
    return launcher.run(folder, stdout, List.of("sh", "-c", script), 60, () -> false);
  }

  private TaskContext context() {
    return (TaskContext)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {TaskContext.class},
            (_, method, _) -> method.getName().equals("workFolder") ? folder : null);
  }
}

package roost.scan.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import roost.api.TaskContext;

/** The little of a reducer's context that rows need, with its parts in memory. */
final class MemoryTask {
  private final Map<String, List<ByteArrayOutputStream>> parts = new TreeMap<>();
  private final Map<String, Long> counters = new ConcurrentHashMap<>();
  private final Path folder;
  private final Runnable progress;

  MemoryTask(Path folder, Runnable progress) {
    this.progress = progress;
    this.folder = folder;
  }

  TaskContext context(int task) {
    return (TaskContext)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {TaskContext.class},
            (proxy, method, args) ->
                switch (method.getName()) {
                  case "startsPart" -> true;
                  case "task" -> task;
                  case "lookUp" -> null;
                  case "reserve", "heap" -> InvocationHandler.invokeDefault(proxy, method, args);
                  case "settingUp" -> ((TaskContext.Builder<?>) args[0]).build();
                  case "workFolder" -> folder;
                  case "status", "progress" -> {
                    progress.run();
                    yield null;
                  }
                  case "count" -> counters.merge((String) args[0], (Long) args[1], Long::sum);
                  case "output" -> newPart(args == null ? "" : (String) args[0]);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }

  private ByteArrayOutputStream newPart(String name) {
    ByteArrayOutputStream part = new ByteArrayOutputStream();
    parts.computeIfAbsent(name, _ -> new ArrayList<>()).add(part);
    return part;
  }

  PathCosts paths() {
    return PathCosts.of(counters);
  }

  /** What the tasks wrote, one after another, in a folder or in the only one. */
  String text(String name) {
    return parts.getOrDefault(name, parts.get("")).stream()
        .map(part -> part.toString(UTF_8))
        .collect(Collectors.joining());
  }
}

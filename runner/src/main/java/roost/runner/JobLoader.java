package roost.runner;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.zip.ZipFile;
import roost.api.Job;

/**
 * Loads a user's jar so that it sees only the JDK, the job API and the formats. Roost's libraries
 * are hidden, so the jar may bring any version of them.
 */
public final class JobLoader extends URLClassLoader {
  private static final List<String> SHARED_PACKAGES =
      List.of("roost.api.", "roost.formats.", "org.jspecify.annotations.");

  static {
    registerAsParallelCapable();
  }

  public JobLoader(Path jar) throws IOException {
    super("job " + contentOf(jar), new URL[] {jar.toUri().toURL()}, getPlatformClassLoader());
  }

  /** The loader's name keeps two jars' kept shuffles apart. A rebuild alone doesn't change it. */
  private static UUID contentOf(Path jar) throws IOException {
    try (ZipFile zip = new ZipFile(jar.toFile())) {
      List<String> entries =
          zip.stream().map(e -> e.getName() + " " + e.getCrc()).sorted().toList();
      return UUID.nameUUIDFromBytes(entries.toString().getBytes(StandardCharsets.UTF_8));
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    for (String prefix : SHARED_PACKAGES) {
      if (name.startsWith(prefix)) {
        return Job.class.getClassLoader().loadClass(name);
      }
    }
    return super.loadClass(name, resolve);
  }

  /**
   * Makes an instance of a job class.
   *
   * @throws IllegalArgumentException saying what is wrong with the class
   */
  public static Job instantiate(ClassLoader loader, String className) {
    try {
      Class<?> type = Class.forName(className, true, loader);
      if (!Job.class.isAssignableFrom(type)) {
        throw new IllegalArgumentException(className + " does not implement roost.api.Job");
      }
      return type.asSubclass(Job.class).getConstructor().newInstance();
    } catch (ClassNotFoundException e) {
      throw new IllegalArgumentException(
          "The jar has no class " + className + ". Give the name with its package.", e);
    } catch (InvocationTargetException | ExceptionInInitializerError e) {
      throw new IllegalArgumentException("Cannot construct " + className + ": " + e.getCause(), e);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(
          className + " must be a public class with a public constructor that takes no arguments",
          e);
    } catch (LinkageError e) {
      throw new IllegalArgumentException(
          "Cannot load %s: %s. Build for Java %d or older, with the job's libraries in its jar."
              .formatted(className, e, Runtime.version().feature()),
          e);
    }
  }
}

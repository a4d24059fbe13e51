package roost.cohort;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The size and make-up of a cohort on its first night.
 *
 * @param bytes about how much is stored
 */
public record Shape(String name, long bytes, int files, int samples, Traits traits) {
  public Shape {
    if (bytes < 1 || files < 1 || samples < 10) {
      throw new IllegalArgumentException("A cohort needs some bytes, a file and 10 samples");
    }
    if (traits.diverse() && !Kind.named(name).linked()) {
      throw new IllegalArgumentException("Only the shapes biobank and imputed can be diverse");
    }
  }

  public static Shape named(String name) {
    return of(name, null, null, null, Traits.ONE);
  }

  /** What is null is left to the named shape. */
  public static Shape of(
      String name,
      @Nullable Long bytes,
      @Nullable Integer files,
      @Nullable Integer samples,
      Traits traits) {
    Kind kind = Kind.named(name);
    long size = Objects.requireNonNullElse(bytes, kind.bytes);
    int people = Objects.requireNonNullElse(samples, kind.samples);
    int count = Objects.requireNonNullElse(files, kind.files(size, people));
    return new Shape(name, size, count, people, traits);
  }

  /** The options of the scan whose answer {@link ScanChecker} knows. */
  public List<String> scanArguments() {
    List<String> arguments = new ArrayList<>();
    arguments.add("--pheno-name=" + String.join(",", traits.names()));
    if (!covariateNames().isEmpty()) {
      arguments.add("--covar-name=" + String.join(",", covariateNames()));
    }
    if (kind() == Kind.IMPUTED) {
      arguments.addAll(List.of("--dosage=DS", "--ref-first"));
    }
    return arguments;
  }

  Kind kind() {
    return Kind.named(name);
  }

  /**
   * Whether neighbouring files hold variants that lie far apart. A run of files that were scaled
   * down then feeds as many reducers as a task of large files would.
   */
  boolean scattered() {
    return kind() == Kind.FULL || (kind().realSizes() && bytes / files < 1 << 20);
  }

  List<String> covariateNames() {
    return IntStream.rangeClosed(1, kind().covariates).mapToObj(i -> "COV" + i).toList();
  }
}

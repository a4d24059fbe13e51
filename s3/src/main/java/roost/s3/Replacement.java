package roost.s3;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import roost.s3.Refusal.Code;
import roost.wire.Frames;
import roost.wire.proto.Entry;
import roost.wire.proto.Extent;
import roost.wire.proto.Replaces;

/**
 * What a write may replace, by its If- headers and the endpoint's setting.
 *
 * @param onlyIf the first extent of the file that met the conditions, for the commit to check
 * @param conditional whether a file that gets in the way fails a condition
 */
record Replacement(Replaces replaces, @Nullable Extent onlyIf, boolean conditional) {
  /** Looks up the object at the request's key, if there is one. */
  interface Occupant {
    @Nullable Entry find() throws IOException;
  }

  static Replacement of(Call call, boolean overwrites) throws IOException {
    return of(call, overwrites, () -> call.fileAt(call.newPath()));
  }

  /** For a write that saves no file, so that no commit would meet what is at its key. */
  static void requireMet(Call call, Occupant occupant) throws IOException {
    Replacement replacement = of(call, false, occupant);
    if (replacement.conditional() && occupant.find() != null) {
      throw unmet("/" + call.target().key());
    }
  }

  private static Replacement of(Call call, boolean overwrites, Occupant occupant)
      throws IOException {
    Replaces allowed = overwrites ? Replaces.ANY_FILE : Replaces.NO_FILE;
    boolean needsFile = call.headers().contains("if-match");
    String unwanted = call.header("if-none-match");
    if (!needsFile && unwanted.isEmpty()) {
      return new Replacement(allowed, null, false);
    }
    Entry file = needsFile || !unwanted.equals("*") ? occupant.find() : null;
    if (file == null && needsFile) {
      throw new Refusal(
          Code.NoSuchKey, "/" + call.target().key() + " is not a file. Nothing was saved");
    }
    if (file == null) {
      return new Replacement(Replaces.NO_FILE, null, true);
    }
    Conditions conditions = new Conditions(call.headers(), "", file);
    if (conditions.wantAnother() || conditions.haveThis()) {
      throw unmet(file.getPath());
    }
    return new Replacement(allowed, Frames.firstExtent(file.getData()), overwrites);
  }

  static Refusal unmet(String path) {
    return new Refusal(
        Code.PreconditionFailed,
        "What is at " + path + " does not meet the request's condition. Nothing was changed");
  }
}

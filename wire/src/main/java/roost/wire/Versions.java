package roost.wire;

import java.util.Objects;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Software;

/** The protocols and stored formats that this build knows. docs/versions.md says how to add one. */
public final class Versions {
  /** Clients live on in users' jobs, so raising this breaks those. */
  public static final int OLDEST_PROTOCOL = 5;

  /** No cluster runs in an older format. One that was stored so takes this up as it starts. */
  public static final int OLDEST_ACTIVE_FORMAT = 6;

  private static final int PROTOCOL = 7;
  private static final int FORMAT = 8;

  private Versions() {}

  /** The newest protocol that this build speaks. */
  public static int protocol() {
    return PROTOCOL;
  }

  /** The newest stored format that this build reads. It reads all earlier ones too. */
  public static int format() {
    return FORMAT;
  }

  public static Software software() {
    String version = Versions.class.getPackage().getImplementationVersion();
    return Software.newBuilder()
        .setVersion(Objects.requireNonNullElse(version, ""))
        .setProtocol(PROTOCOL)
        .setFormat(FORMAT)
        .setJobCode(CodeDigest.ofJobs())
        .build();
  }

  /** The newest protocol that both this build and a peer with this range speak. */
  public static int agree(String peer, int oldest, int newest) throws RoostException {
    if (newest < OLDEST_PROTOCOL) {
      throw new RoostException(
          ErrorCode.DENIED,
          "%s runs an older Roost, of protocol %d, and this Roost needs protocol %d or later. Upgrade it"
              .formatted(peer, newest, OLDEST_PROTOCOL));
    }
    if (oldest > PROTOCOL) {
      throw new RoostException(
          ErrorCode.DENIED,
          "%s needs protocol %d or later, and this Roost speaks up to %d. Upgrade this Roost"
              .formatted(peer, oldest, PROTOCOL));
    }
    return Math.min(newest, PROTOCOL);
  }

  /** Refuses a feature until the stored format that it needs is active. */
  public static void requireFormat(int needed, int active, String feature) throws RoostException {
    if (active < needed) {
      throw new RoostException(
          ErrorCode.DENIED,
          """
          %s needs stored format %d, and the cluster still uses format %d. Nothing was changed. \
          An admin must upgrade every node, and then run `roost upgrade finish`\
          """
              .formatted(feature, needed, active));
    }
  }
}

package roost.scan.shuffle;

import roost.api.Bytes;

/** The kinds of key, told by the first byte, in the order in which a reducer gets them. */
public enum KeyKind {
  /** Each {@link SampleSet} that the partition's variants refer to, once from each map. */
  SAMPLE_SETS,
  /** A {@link VariantKey}, with a {@link VariantValue} from each record. */
  VARIANT,
  /**
   * The index and path of each file. Only an error needs them, so they come late and aren't kept.
   */
  FILE_PATHS,
  /** Each map's {@link Census}, in the first partition only. */
  CENSUS;

  public static KeyKind of(Bytes key) {
    return switch (key.array()[key.offset()]) {
      case 0 -> SAMPLE_SETS;
      case -2 -> FILE_PATHS;
      case -1 -> CENSUS;
      default -> VARIANT;
    };
  }

  /** The one key of a kind other than variants. */
  public Bytes key() {
    byte first =
        switch (this) {
          case SAMPLE_SETS -> 0;
          case FILE_PATHS -> -2;
          case CENSUS -> -1;
          case VARIANT -> throw new IllegalStateException("each variant has its own key");
        };
    return Bytes.of(new byte[] {first});
  }
}

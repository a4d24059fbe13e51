package roost.consensus.raft;

/**
 * The sizes that tests shrink to reach rare paths.
 *
 * @param segmentBytes the size of a log file, which is the unit of trimming
 * @param trimBytes the log keeps between one and two times this much
 */
public record Limits(long segmentBytes, long trimBytes) {
  public static final Limits DEFAULT = new Limits(8 << 20, 64 << 20);
}

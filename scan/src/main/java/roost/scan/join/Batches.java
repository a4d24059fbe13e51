package roost.scan.join;

/** The distinct lists of samples that a job's files have, by their numbers. */
public interface Batches {
  int numberOf(long headerDigest);

  int samples(int list);

  /** The same for lists that have the same samples, in any order. */
  long batch(int list);
}

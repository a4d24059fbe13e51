package roost.scan.join;

/** The distinct lists of samples that a job's files have, by their numbers. */
public interface Batches {
  /** Further batches share the tallies of these, which bounds a reducer's note. */
  int SLOTS = 512;

  int numberOf(long headerDigest);

  int samples(int list);

  /** From 0, and the same for lists that have the same people, in any order. */
  long batch(int list);

  int count();
}

package roost.scan.genes;

import roost.scan.levels.LevelFit.Sink;

/** For each of the study's slots, an amount that goes with the copies it may have in its gaps. */
sealed interface Lack {
  /** Hands on those that are not 0. */
  void addTo(double times, Sink sink);

  /** Σer and Σes, of some values by slot. */
  Sums sums(float[] r, float[] s);

  /** About the heap that it takes. */
  long bytes();

  record Sums(double first, double second) {}

  record Few(Sparse units) implements Lack {
    @Override
    public void addTo(double times, Sink sink) {
      for (Sparse.Cursor entry = units.cursor(); entry.next(); ) {
        sink.add(entry.place, times * entry.units);
      }
    }

    @Override
    public Sums sums(float[] r, float[] s) {
      double first = 0;
      double second = 0;
      for (Sparse.Cursor entry = units.cursor(); entry.next(); ) {
        first += entry.units * r[entry.place];
        second += entry.units * s[entry.place];
      }
      return new Sums(first, second);
    }

    @Override
    public long bytes() {
      return units.bytes();
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  record All(float[] copies) implements Lack {
    @Override
    public void addTo(double times, Sink sink) {
      for (int slot = 0; slot < copies.length; slot++) {
        if (copies[slot] > 0) {
          sink.add(slot, times * copies[slot]);
        }
      }
    }

    @Override
    public Sums sums(float[] r, float[] s) {
      double first = 0;
      double second = 0;
      for (int slot = 0; slot < copies.length; slot++) {
        first += copies[slot] * r[slot];
        second += copies[slot] * s[slot];
      }
      return new Sums(first, second);
    }

    @Override
    public long bytes() {
      return (long) Float.BYTES * copies.length;
    }
  }
}

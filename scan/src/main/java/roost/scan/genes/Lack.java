package roost.scan.genes;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorSpecies;
import roost.scan.levels.LevelFit.Sink;

/** For each of the study's slots, an amount that goes with the copies it may have in its gaps. */
sealed interface Lack {
  /** Hands on those that are not 0. */
  void addTo(double times, Sink sink);

  /** Σer and Σes, of some values by slot. The second may be empty. */
  Sums sums(float[] r, float[] s);

  /** About the heap that it takes. */
  long bytes();

  record Sums(double first, double second) {}

  /** The lowest bit of each entry is its sign. */
  record Few(Sparse units) implements Lack {
    /** The largest amount has so many units, which take two bytes with their sign. */
    private static final int MOST = (1 << 13) - 1;

    static double unitFor(double[] amounts) {
      double largest = MOST * Double.MIN_NORMAL;
      for (double amount : amounts) {
        largest = Math.max(largest, Math.abs(amount));
      }
      return largest / MOST;
    }

    static Sparse pack(int[] slots, double[] amounts, double unit) {
      Sparse.Builder builder = new Sparse.Builder();
      for (int i = 0; i < slots.length; i++) {
        int units = (int) Math.round(amounts[i] / unit);
        builder.add(slots[i], (units << 1) ^ (units >> 31));
      }
      return builder.build();
    }

    private static int signed(int packed) {
      return (packed >>> 1) ^ -(packed & 1);
    }

    @Override
    public void addTo(double times, Sink sink) {
      for (Sparse.Cursor entry = units.cursor(); entry.next(); ) {
        sink.add(entry.place, times * signed(entry.units));
      }
    }

    @Override
    public Sums sums(float[] r, float[] s) {
      double first = 0;
      double second = 0;
      for (Sparse.Cursor entry = units.cursor(); entry.next(); ) {
        int amount = signed(entry.units);
        first += amount * r[entry.place];
        second += s.length == 0 ? 0 : amount * s[entry.place];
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
    /** Every processor has these, so the sums have one order. */
    private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_128;

    private static final int STRETCH = 256;

    @Override
    public void addTo(double times, Sink sink) {
      for (int slot = 0; slot < copies.length; slot++) {
        if (copies[slot] != 0) {
          sink.add(slot, times * copies[slot]);
        }
      }
    }

    @Override
    public Sums sums(float[] r, float[] s) {
      return new Sums(dot(r), s.length == 0 ? 0 : dot(s));
    }

    /** Floats sum a stretch, and a double the stretches. */
    private double dot(float[] values) {
      double sum = 0;
      float[] lanes = new float[FLOATS.length()];
      int end = FLOATS.loopBound(copies.length);
      for (int from = 0; from < end; from += STRETCH) {
        sumLanes(values, from, Math.min(end, from + STRETCH), lanes);
        for (float lane : lanes) {
          sum += lane;
        }
      }
      for (int slot = end; slot < copies.length; slot++) {
        sum += copies[slot] * values[slot];
      }
      return sum;
    }

    private void sumLanes(float[] values, int from, int to, float[] lanes) {
      FloatVector sum = FloatVector.zero(FLOATS);
      for (int slot = from; slot < to; slot += FLOATS.length()) {
        sum =
            FloatVector.fromArray(FLOATS, copies, slot)
                .mul(FloatVector.fromArray(FLOATS, values, slot))
                .add(sum);
      }
      sum.intoArray(lanes, 0);
    }

    @Override
    public long bytes() {
      return (long) Float.BYTES * copies.length;
    }
  }
}

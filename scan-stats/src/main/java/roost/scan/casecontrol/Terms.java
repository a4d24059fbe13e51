package roost.scan.casecontrol;

import static jdk.incubator.vector.FloatVector.broadcast;
import static jdk.incubator.vector.FloatVector.fromArray;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LT;
import static jdk.incubator.vector.VectorOperators.NE;
import static roost.scan.casecontrol.Floats.FLOATS;
import static roost.scan.casecontrol.Floats.INTS;
import static roost.scan.casecontrol.Floats.LANES;
import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;

/** What some {@link Members} add to one row, beyond its quadratic part. It is reused. */
final class Terms {
  /** The arrays that it has. */
  static final int ARRAYS = 18;

  /** So many members cost as much, one by one, as adding up the strips of all columns' products. */
  private static final int FEW = 20;

  /** Log odds beyond this give a sample next to no weight. */
  private static final float REMOTE = 10;

  /** A chance falls no further from the null model's, so that a float holds it. */
  private static final float MAX_FALL = 20;

  /** For whom the members stand. */
  enum Role {
    /** Carriers, each for itself alone. */
    LISTED,
    /** The carriers who are not listed. */
    CARRIER,
    /** Everyone else. */
    OTHER
  }

  Members members;
  int length;
  Role role = Role.OTHER;

  /** How far from the filler the genotypes of those may be for whom they stand. */
  float copies;

  /** Whether the matrix has the slight changes of weight in the genotype's entries. */
  boolean hasGenotypeChanges;

  /** How many samples each stands for, if its batch has the variant, and if it has a call. */
  final float[] present;

  final float[] called;

  /** How many it stands for in any case, but 0 if it was sure to be drawn. */
  final float[] chancy;

  /** 1 where that is not 0. */
  final float[] isChancy;

  final float[] genotype;

  /** How far the row's fit has moved its log odds, and how far the next step would. */
  final float[] shift;

  final float[] step;

  /** Under the row's fit, the chance of the outcome that the null model thought less likely. */
  final float[] chance;

  final float[] weight;

  /** How far its log odds lie beyond those of that chance. */
  final float[] excess;

  /** What it takes from the gradient, as a factor of its columns. */
  final float[] remainder;

  /** The sizes that a chancy remainder would have with a call, and with or without one. */
  final float[] ifCalled;

  final float[] ifAny;

  /** Changes of weight that were too slight to be worth adding to the information, as shares. */
  final float[] slight;

  /** The genotype less its regression on the covariates. */
  final float[] adjusted;

  final float[] first;
  final float[] second;
  final float[] third;

  private final Samples samples;
  final float[][] columns;
  private final ColumnSquares squares;
  private final double[] products;
  private final float[] partial = new float[4 * Floats.STRIP];

  Terms(Samples samples, Members members) {
    this.samples = samples;
    this.members = members;
    float[][] arrays = new float[ARRAYS][People.MOST];
    present = arrays[0];
    called = arrays[1];
    chancy = arrays[2];
    isChancy = arrays[3];
    genotype = arrays[4];
    shift = arrays[5];
    step = arrays[6];
    chance = arrays[7];
    weight = arrays[8];
    remainder = arrays[9];
    ifCalled = arrays[10];
    ifAny = arrays[11];
    slight = arrays[12];
    adjusted = arrays[13];
    first = arrays[14];
    second = arrays[15];
    third = arrays[16];
    excess = arrays[17];
    products = samples.newVector();
    columns = new float[samples.slopes + 1][];
    columns[samples.slopes] = genotype;
    squares = new ColumnSquares(columns);
  }

  /** Starts at the null model. */
  void start(Members chosen, Role part, float mostCopies) {
    members = chosen;
    role = part;
    copies = mostCopies;
    length = chosen.people.length;
    System.arraycopy(chosen.people.covariates, 0, columns, 0, samples.slopes);
    Arrays.fill(shift, 0, length, 0);
  }

  /** Sets what {@link #mark} would, for listed carriers. */
  void markListed(float[] own) {
    System.arraycopy(own, 0, genotype, 0, length);
    FloatVector zero = FloatVector.zero(FLOATS);
    for (int i = 0; i < length; i += LANES) {
      zero.blend(1, fromArray(FLOATS, members.odds, i).compare(NE, 0)).intoArray(present, i);
      zero.blend(1, fromArray(FLOATS, members.weight, i).compare(NE, 0)).intoArray(called, i);
      zero.intoArray(chancy, i);
      zero.intoArray(isChancy, i);
    }
  }

  /**
   * Reads the variant's bit of each member of a draw of some size. The uncalled, and the carriers,
   * may count as absent.
   */
  void mark(int bit, float size, float filler, boolean withoutUncalled, boolean withoutCarriers) {
    int toSign = Integer.numberOfLeadingZeros(bit);
    int ofUncalled = withoutUncalled ? -1 : 0;
    int ofCarriers = withoutCarriers ? -1 : 0;
    FloatVector zero = FloatVector.zero(FLOATS);
    FloatVector one = broadcast(FLOATS, 1f);
    for (int i = 0; i < length; i += LANES) {
      FloatVector drawn = fromArray(FLOATS, members.drawChance, i).mul(size);
      VectorMask<Float> byChance = drawn.compare(LT, 1);
      FloatVector share = one.blend(one.div(drawn), byChance);
      IntVector uncalled = IntVector.fromArray(INTS, members.uncalled, i);
      IntVector gone =
          IntVector.fromArray(INTS, members.carrying, i)
              .and(ofCarriers)
              .or(uncalled.and(ofUncalled));
      IntVector has =
          IntVector.fromArray(INTS, members.present, i)
              .and(gone.not())
              .lanewise(LSHL, toSign)
              .lanewise(ASHR, 31);
      IntVector lacks = uncalled.lanewise(LSHL, toSign).lanewise(ASHR, 31);
      IntVector there = share.reinterpretAsInts().and(has);
      there.reinterpretAsFloats().intoArray(present, i);
      there.and(lacks.not()).reinterpretAsFloats().intoArray(called, i);
      lacks.and(Float.floatToRawIntBits(filler)).reinterpretAsFloats().intoArray(genotype, i);
      zero.blend(share, byChance).intoArray(chancy, i);
      zero.blend(one, byChance).intoArray(isChancy, i);
    }
  }

  /**
   * Adds the weight for which the members stand, by level, if they were sure to be drawn or not.
   */
  void addWeights(double[] sure, double[] byChance) {
    times(times(present, members.weight, first), isChancy, second);
    addByLevel(second, byChance, columns.length, 1);
    Floats.addScaled(first, -1, second, length);
    addByLevel(first, sure, columns.length, 1);
  }

  /** Makes those who were drawn by chance stand for more or fewer, by a factor for each level. */
  void scale(double[] factors) {
    predict(factors, 0, first);
    for (int i = 0; i < length; i += LANES) {
      FloatVector factor =
          fromArray(FLOATS, first, i).blend(1, fromArray(FLOATS, isChancy, i).eq(0));
      fromArray(FLOATS, present, i).mul(factor).intoArray(present, i);
      fromArray(FLOATS, called, i).mul(factor).intoArray(called, i);
      fromArray(FLOATS, chancy, i).mul(factor.blend(1, factor.compare(LT, 1))).intoArray(chancy, i);
    }
  }

  /** Gives the members their genotypes. Those who reach a cut count as absent. */
  void addUnits(float[] units, float cut) {
    for (int i = 0; i < length; i += LANES) {
      FloatVector own = fromArray(FLOATS, units, i);
      VectorMask<Float> gone = own.compare(GE, cut);
      fromArray(FLOATS, present, i).blend(0, gone).intoArray(present, i);
      fromArray(FLOATS, called, i).blend(0, gone).intoArray(called, i);
      own.div(UNITS_PER_COPY)
          .blend(0, gone)
          .add(fromArray(FLOATS, genotype, i))
          .intoArray(genotype, i);
    }
  }

  /**
   * Takes the members without a call out of one matrix if they were sure to be drawn, else another.
   */
  void removeUncalled(Information sure, Information byChance, double[] row) {
    for (int i = 0; i < length; i += LANES) {
      FloatVector lost =
          fromArray(FLOATS, called, i)
              .sub(fromArray(FLOATS, present, i))
              .mul(fromArray(FLOATS, members.weight, i));
      FloatVector drawn = lost.mul(fromArray(FLOATS, isChancy, i));
      lost.sub(drawn).intoArray(first, i);
      drawn.intoArray(second, i);
    }
    addMembers(first, sure, row);
    addMembers(second, byChance, row);
  }

  private void addMember(int i, double amount, Information into, double[] row) {
    for (int j = 0; j < columns.length; j++) {
      row[j] = columns[j][i];
    }
    into.addSample(row, members.people.levels[i], amount);
  }

  /** Gives each member's product with a vector, of whose columns only the first aren't 0. */
  void predict(double[] vector, int columnsUsed, float[] into) {
    members.people.setIntercepts(vector, into);
    Floats.combine(columns, vector, columnsUsed, into, length);
  }

  void predict(double[] vector, float[] into) {
    predict(vector, columns.length, into);
  }

  /** Adds each member's columns and level, times its factor, to a vector. */
  void addProducts(float[] values, double[] into) {
    Floats.addDots(columns, 0, values, length, partial, into, 0);
    addByLevel(values, into, columns.length, 1);
  }

  private void addByLevel(float[] values, double[] into, int at, int stride) {
    if (samples.levels == 1) {
      into[at] += sum(values);
      return;
    }
    People people = members.people;
    for (int run = 0; run < people.runs; run++) {
      double sum = 0;
      for (int i = people.runStarts[run]; i < people.runStarts[run + 1]; i++) {
        sum += values[i];
      }
      into[at + people.levelOfRun(run) * stride] += sum;
    }
  }

  double sum(float[] values) {
    return Floats.sum(values, length, partial);
  }

  double dot(float[] left, float[] right) {
    return Floats.dot(left, right, length, partial);
  }

  /** Returns the array into which it has multiplied two others. */
  float[] times(float[] left, float[] right, float[] into) {
    Floats.multiply(left, right, into, length);
    return into;
  }

  float largest(float[] left, float[] right) {
    return Floats.largest(left, right, length);
  }

  /** Sets the step, and returns its longest move. A move counts for less where weights are tiny. */
  float plan(double[] direction) {
    predict(direction, step);
    FloatVector one = broadcast(FLOATS, 1f);
    for (int i = 0; i < length; i += LANES) {
      FloatVector towards = fromArray(FLOATS, shift, i).mul(fromArray(FLOATS, members.sign, i));
      FloatVector leeway =
          towards.sub(fromArray(FLOATS, members.depth, i)).abs().sub(REMOTE).fma(1f / 3, 1);
      one.blend(one.div(leeway), leeway.compare(GT, 1))
          .blend(0, fromArray(FLOATS, called, i).eq(0))
          .intoArray(first, i);
    }
    return largest(first, step);
  }

  /**
   * Takes a share of the step, and sets what follows from the log odds.
   *
   * @param line how the quadratic part takes μ to follow them
   * @param gaps 1 if the row has uncalled samples, or else 0
   */
  void advance(float share, Tangent line, float gaps) {
    for (int i = 0; i < length; i += LANES) {
      FloatVector moved =
          fromArray(FLOATS, step, i).fma(broadcast(FLOATS, share), fromArray(FLOATS, shift, i));
      moved.intoArray(shift, i);
      FloatVector x =
          moved.mul(fromArray(FLOATS, members.sign, i)).sub(fromArray(FLOATS, members.excess, i));
      FloatVector held = x.blend(-MAX_FALL, x.compare(LT, -MAX_FALL));
      held.intoArray(first, i);
      held.sub(x).intoArray(excess, i);
    }
    tilt(members.chance, members.weight, first, chance, weight);
    predict(line.constants, line.leans ? samples.slopes : 0, second);
    setRemainders(first, second, (float) line.slope, gaps);
  }

  /**
   * Moves log odds towards the less likely outcome.
   *
   * @param moves are replaced by the changes of μ
   */
  void tilt(
      float[] chances, float[] weights, float[] moves, float[] newChances, float[] newWeights) {
    Floats.expm1(moves, newChances, length);
    FloatVector one = broadcast(FLOATS, 1f);
    for (int i = 0; i < length; i += LANES) {
      FloatVector e = fromArray(FLOATS, moves, i);
      FloatVector before = fromArray(FLOATS, chances, i);
      FloatVector inverse = one.div(before.fma(e, one));
      FloatVector ratio = fromArray(FLOATS, newChances, i).mul(inverse);
      FloatVector scaled = fromArray(FLOATS, weights, i).mul(inverse);
      before.mul(ratio).intoArray(newChances, i);
      scaled.mul(ratio).intoArray(newWeights, i);
      scaled.mul(e).mul(fromArray(FLOATS, members.sign, i)).intoArray(moves, i);
    }
  }

  private void setRemainders(float[] changes, float[] constants, float slope, float gaps) {
    for (int i = 0; i < length; i += LANES) {
      FloatVector change = fromArray(FLOATS, changes, i);
      FloatVector assumed =
          fromArray(FLOATS, shift, i)
              .fma(broadcast(FLOATS, slope), fromArray(FLOATS, constants, i))
              .mul(fromArray(FLOATS, members.weight, i));
      FloatVector own = change.sub(assumed);
      FloatVector gap = assumed.neg();
      FloatVector has = fromArray(FLOATS, called, i);
      own.fma(has, gap.mul(fromArray(FLOATS, present, i).sub(has))).intoArray(remainder, i);
      FloatVector share = fromArray(FLOATS, chancy, i);
      FloatVector withCall = own.abs().mul(share);
      withCall.intoArray(ifCalled, i);
      gap.abs().mul(gaps).fma(share, withCall).intoArray(ifAny, i);
    }
  }

  /**
   * Adds the changes of weight to a matrix that has the null model's weights times a slope.
   *
   * @param band those under this share of the old and new weights together are left as slight
   */
  void addChanges(float slope, float band, Information into, double[] row) {
    hasGenotypeChanges = role == Role.LISTED && band > 0;
    for (int i = 0; i < length; i += LANES) {
      FloatVector before = fromArray(FLOATS, members.weight, i).mul(slope);
      FloatVector after = fromArray(FLOATS, weight, i);
      FloatVector change = after.sub(before);
      VectorMask<Float> isSlight = change.abs().compare(LT, before.add(after).mul(band));
      FloatVector.zero(FLOATS).blend(change.div(after), isSlight).intoArray(slight, i);
      change.mul(fromArray(FLOATS, called, i)).blend(0, isSlight).intoArray(first, i);
    }
    addMembers(first, into, row);
    if (hasGenotypeChanges) {
      addGenotypeChanges(into);
    }
  }

  private void addGenotypeChanges(Information into) {
    times(times(times(slight, weight, first), called, first), genotype, first);
    Arrays.fill(products, 0);
    addProducts(first, products);
    for (int i = 0; i < products.length; i++) {
      into.values[i * into.stride + samples.slopes] += products[i];
    }
  }

  /** Adds the members to a matrix, one by one if few of their weights aren't 0. */
  void addMembers(float[] weights, Information into, double[] row) {
    int count = 0;
    for (int i = 0; i < length; i += LANES) {
      count += fromArray(FLOATS, weights, i).compare(NE, 0).trueCount();
    }
    if (count > FEW + length / 8) {
      addAllMembers(weights, into);
    } else if (count > 0) {
      addEachMember(weights, into, row);
    }
  }

  private void addAllMembers(float[] weights, Information into) {
    squares.add(weights, length, into);
    int levelsAt = columns.length * into.stride;
    if (samples.levels == 1) {
      Floats.addDots(columns, 0, weights, length, partial, into.values, levelsAt);
    } else {
      People people = members.people;
      int slopes = samples.slopes;
      for (int i = 0; i < people.count; i++) {
        if (weights[i] != 0) {
          int at = levelsAt + people.levels[i] * into.stride;
          Floats.addWidened(
              into.values, at, weights[i], samples.covariates, people.slots[i] * slopes, slopes);
        }
      }
      addByLevel(times(weights, genotype, third), into.values, levelsAt + slopes, into.stride);
    }
    addByLevel(weights, into.values, levelsAt + columns.length, into.stride);
  }

  private void addEachMember(float[] weights, Information into, double[] row) {
    for (int from = 0; from < length; from += LANES) {
      for (long bits = fromArray(FLOATS, weights, from).compare(NE, 0).toLong();
          bits != 0;
          bits &= bits - 1) {
        int i = from + Long.numberOfTrailingZeros(bits);
        addMember(i, weights[i], into, row);
      }
    }
  }

  /** Adds what the draw leaves open of the remainders' product with some values. */
  void doubtRemainders(float[] values, float[] withoutCopies, float byCopies, Doubt doubt) {
    times(times(remainder, values, first), isChancy, first);
    doubt.add(
        dot(first, first),
        largest(ifAny, withoutCopies)
            + (byCopies == 0 ? 0 : byCopies * largest(ifCalled, Floats.ONES)));
  }
}

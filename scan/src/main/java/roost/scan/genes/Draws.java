package roost.scan.genes;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** How a set's carriers get their residuals anew. Each is named by its place in the gene. */
interface Draws {
  /** The values that a sum can have, as {@link Law#table} gives them. */
  @SuppressWarnings("ArrayRecordComponent")
  record Sum(float[] table, double variance) {}

  /** The residual that it has, or 0 if it is not usable. */
  double residualOf(int carrier);

  /** That of its draws. */
  double varianceOf(int carrier);

  Sum sumOf(int[] carriers);

  /** Takes each one's chance of being a case, which is 0 if it is not usable. */
  record OfDisease(IntToDoubleFunction chances, IntPredicate isCase) implements Draws {
    @Override
    public double residualOf(int carrier) {
      double chance = chances.applyAsDouble(carrier);
      return chance > 0 && isCase.test(carrier) ? 1 - chance : -chance;
    }

    @Override
    public double varianceOf(int carrier) {
      return chances.applyAsDouble(carrier) * (1 - chances.applyAsDouble(carrier));
    }

    @Override
    public Sum sumOf(int[] carriers) {
      Law law = Law.ofCases(Arrays.stream(carriers).mapToDouble(chances).toArray());
      return new Sum(law.table(), law.variance);
    }
  }

  /** Each draws from its pool. */
  final class FromPools implements Draws {
    /** A count keeps so many bits, so that few laws are made. A column's variance is set later. */
    private static final int BITS = 4;

    /** So many draws from one pool. */
    private record Part(int pool, int count) {}

    private final List<Law> pools;
    private final IntUnaryOperator poolOf;
    private final IntToDoubleFunction residuals;
    private final Map<Part, Law> laws = new HashMap<>();
    private final Map<List<Part>, Sum> sums = new HashMap<>();

    /** Takes each one's pool, and its residual, which is NaN if it is not usable. */
    FromPools(List<Law> pools, IntUnaryOperator poolOf, IntToDoubleFunction residuals) {
      this.pools = pools;
      this.poolOf = poolOf;
      this.residuals = residuals;
    }

    private boolean isUsable(int carrier) {
      return !Double.isNaN(residuals.applyAsDouble(carrier));
    }

    @Override
    public double residualOf(int carrier) {
      return isUsable(carrier) ? residuals.applyAsDouble(carrier) : 0;
    }

    @Override
    public double varianceOf(int carrier) {
      return isUsable(carrier) ? pools.get(poolOf.applyAsInt(carrier)).variance : 0;
    }

    @Override
    public Sum sumOf(int[] carriers) {
      int[] counts = new int[pools.size()];
      Arrays.stream(carriers).filter(this::isUsable).map(poolOf).forEach(pool -> counts[pool]++);
      List<Part> parts =
          IntStream.range(0, counts.length)
              .filter(pool -> counts[pool] > 0)
              .mapToObj(pool -> new Part(pool, rounded(counts[pool])))
              .toList();
      return sums.computeIfAbsent(
          parts,
          _ ->
              parts.stream()
                  .map(this::lawOf)
                  .reduce(Law::plus)
                  .map(law -> new Sum(law.table(), law.variance))
                  .orElse(new Sum(new float[0], 0)));
    }

    private static int rounded(int count) {
      int dropped = Math.max(0, Integer.SIZE - Integer.numberOfLeadingZeros(count) - BITS);
      return count >> dropped << dropped;
    }

    private Law lawOf(Part part) {
      Law law = part.count() == 1 ? pools.get(part.pool()) : laws.get(part);
      if (law == null) {
        int some = part.count() % 2 == 0 ? part.count() / 2 : 1;
        law =
            lawOf(new Part(part.pool(), some))
                .plus(lawOf(new Part(part.pool(), part.count() - some)));
        laws.put(part, law);
      }
      return law;
    }
  }
}

package roost.cohort;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * One machine's share of a cohort. Parts 1 to {@code of} hold the genotype files, and part 0 the
 * table and the recipe.
 */
public record Part(int number, int of) {
  public Part {
    if (number < 0 || number > of || of < 1) {
      throw new IllegalArgumentException("A part is I/N, with I from 0 to N");
    }
  }

  public static Part parse(String text) {
    if (!text.matches("[0-9]{1,6}/[0-9]{1,6}")) {
      throw new IllegalArgumentException("'" + text + "' is not a part, such as 3/12");
    }
    String[] numbers = text.split("/", -1);
    return new Part(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]));
  }

  /** Deals each item to the lightest part so far. It must see every item once, in order. */
  <T> Predicate<T> dealer(ToLongFunction<T> weight) {
    record Load(int part, long weight) {}
    PriorityQueue<Load> lightest =
        new PriorityQueue<>(Comparator.comparingLong(Load::weight).thenComparingInt(Load::part));
    for (int part = 1; part <= of; part++) {
      lightest.add(new Load(part, 0));
    }
    return item -> {
      Load load = lightest.remove();
      lightest.add(new Load(load.part(), load.weight() + weight.applyAsLong(item)));
      return load.part() == number;
    };
  }
}

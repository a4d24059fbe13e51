package roost.scan.rows;

import roost.api.TaskContext;
import roost.scan.table.TableRoom;

/**
 * How the heap is shared out, in bytes. Results depend on none of it.
 *
 * @param task what one reducer may use
 * @param machine what all of a machine's tasks may use, who share one study
 */
public record Budget(long task, long machine) {
  public static Budget of(TaskContext context) {
    return new Budget(context.memory(), Runtime.getRuntime().maxMemory());
  }

  /** The tasks that a machine runs at once. */
  public int slots() {
    return Math.clamp(machine / task, 1, Integer.MAX_VALUE);
  }

  /** For the study's covariates, and as much again for the copies that fits make of them. */
  public long design() {
    return machine / 6;
  }

  /**
   * For its phenotypes. Panels and the sums of sample lists share what their sets of rows leave.
   */
  public long phenotypes() {
    return TableRoom.forPhenotypes(machine);
  }

  /** For the one panel that a reducer has fetched from a file. */
  long panel() {
    return task / 8;
  }

  /** For the case/control rows that one core fits together. */
  long exactRows() {
    return task / 6;
  }

  /** For the genotypes of the variants that wait to be tested. */
  long block() {
    return task / 8;
  }

  /** For a pass's sums against one panel. Its spans' and its lists' may each take as much. */
  long sums() {
    return task / 16;
  }

  /** For the cells in which a pass's carriers gather. */
  long cells() {
    return task / 64;
  }

  /** For the rows that wait for their block's end. */
  long rows() {
    return task / 12;
  }

  /** For the ranks of the covariates among sets of samples. */
  public long ranks() {
    return machine / 64;
  }
}

package roost.scan.rows;

import roost.api.TaskContext;
import roost.scan.table.TableRoom;

/**
 * The most that each part of a scan may take of the heap, in bytes. The {@link Account} says what
 * there is room for. Results depend on none of it.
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

  /** For the ranks of the covariates among sets of samples. */
  public long ranks() {
    return machine / 64;
  }
}

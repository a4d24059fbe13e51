/** The record of a run, which is all that the workload, the nemesis and the checker share. */
@NullMarked
package roost.faults.history;

import org.jspecify.annotations.NullMarked;

/** Concurrent clients that record what they send and receive. */
@NullMarked
package roost.faults.workload;

import org.jspecify.annotations.NullMarked;

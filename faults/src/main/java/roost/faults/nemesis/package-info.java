/** A cluster of real processes, each with its own network and disk, and faults to inflict on it. */
@NullMarked
package roost.faults.nemesis;

import org.jspecify.annotations.NullMarked;

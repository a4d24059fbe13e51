/** Starts runner JVMs, gives them attempts, and decides who is to blame when one dies. */
@NullMarked
package roost.worker.runners;

import org.jspecify.annotations.NullMarked;

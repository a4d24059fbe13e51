/**
 * Starts runner JVMs, gives them attempts, and decides who is to blame when one dies. The reasons
 * and the measurements are in journal/runner-supervision.md.
 */
@NullMarked
package roost.worker.runners;

import org.jspecify.annotations.NullMarked;

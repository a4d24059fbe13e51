/**
 * Where a map's records come from: the stored files, or what earlier jobs kept of them. The reasons
 * and the measurements are in journal/kept-runs.md.
 */
@NullMarked
package roost.runner.input;

import org.jspecify.annotations.NullMarked;

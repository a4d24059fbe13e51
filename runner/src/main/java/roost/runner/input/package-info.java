/** Where a map's records come from: the stored files, or what earlier jobs kept of them. */
@NullMarked
package roost.runner.input;

import org.jspecify.annotations.NullMarked;

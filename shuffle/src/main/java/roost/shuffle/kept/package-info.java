/**
 * Shuffles that outlive their jobs. See docs/reuse.md. The reasons and the measurements are in
 * journal/kept-runs.md.
 */
@NullMarked
package roost.shuffle.kept;

import org.jspecify.annotations.NullMarked;

/** Shuffles that outlive their jobs. See docs/reuse.md. */
@NullMarked
package roost.shuffle.kept;

import org.jspecify.annotations.NullMarked;

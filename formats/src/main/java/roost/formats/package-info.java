/** Plain, gzip and BGZF text as job input. */
@NullMarked
package roost.formats;

import org.jspecify.annotations.NullMarked;

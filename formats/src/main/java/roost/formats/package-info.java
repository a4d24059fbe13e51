/**
 * Plain and compressed text as job input. The reasons and the measurements are in
 * journal/text-splits.md and journal/other-compression.md.
 */
@NullMarked
package roost.formats;

import org.jspecify.annotations.NullMarked;

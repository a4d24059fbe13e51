/** Chooses the variants to test, by --region and --extract. */
@NullMarked
package roost.scan.selection;

import org.jspecify.annotations.NullMarked;

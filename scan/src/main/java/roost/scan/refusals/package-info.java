/** Collects what is wrong with a scan's files, so that one error names it all. */
@NullMarked
package roost.scan.refusals;

import org.jspecify.annotations.NullMarked;

/**
 * The whole-genome regression of {@code roost fit}, and predictions from its model. Each sum is
 * made in one fixed order, whatever the vectors' width. See journal/fit.md.
 */
@NullMarked
package roost.scan.fit;

import org.jspecify.annotations.NullMarked;

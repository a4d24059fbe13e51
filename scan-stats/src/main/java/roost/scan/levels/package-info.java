/**
 * Fits with an intercept for each of any number of levels, however small. A disease's tests are
 * those given each level's number of cases. A row costs passes over all of its samples, so only
 * rows come here that the shared null models would get wrong. See journal/small-levels.md.
 */
@NullMarked
package roost.scan.levels;

import org.jspecify.annotations.NullMarked;

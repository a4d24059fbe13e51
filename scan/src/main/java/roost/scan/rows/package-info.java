/** From a reducer's coded genotypes to the rows of its parts. */
@NullMarked
package roost.scan.rows;

import org.jspecify.annotations.NullMarked;

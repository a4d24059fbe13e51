/** Gene tests: burden, SKAT and ACAT-V of sets of rare variants. */
@NullMarked
package roost.scan.genes;

import org.jspecify.annotations.NullMarked;

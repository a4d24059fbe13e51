/** Jobs made of shell commands. */
@NullMarked
package roost.stream;

import org.jspecify.annotations.NullMarked;

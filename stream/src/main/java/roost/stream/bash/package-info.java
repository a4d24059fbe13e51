/** Reads a bash command, and adds what reports its failed stages to {@code watch.sh}. */
@NullMarked
package roost.stream.bash;

import org.jspecify.annotations.NullMarked;

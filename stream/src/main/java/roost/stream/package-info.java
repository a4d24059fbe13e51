/**
 * Jobs made of shell commands. The reasons and the measurements are in
 * journal/streaming-processes.md.
 */
@NullMarked
package roost.stream;

import org.jspecify.annotations.NullMarked;

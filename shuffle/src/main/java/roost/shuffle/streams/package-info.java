/** Long payloads and signs of life on an RPC exchange. */
@NullMarked
package roost.shuffle.streams;

import org.jspecify.annotations.NullMarked;

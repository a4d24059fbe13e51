/** What the processes must agree on: the frame format, errors, and helpers for messages. */
@NullMarked
package roost.wire;

import org.jspecify.annotations.NullMarked;

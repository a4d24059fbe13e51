/** What callers hand to a client and get back: streams, ranges, and counts of what was copied. */
@NullMarked
package roost.client.io;

import org.jspecify.annotations.NullMarked;

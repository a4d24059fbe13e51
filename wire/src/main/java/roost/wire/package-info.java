/** What several kinds of process share: the frame format, a worker's folders, and call helpers. */
@NullMarked
package roost.wire;

import org.jspecify.annotations.NullMarked;

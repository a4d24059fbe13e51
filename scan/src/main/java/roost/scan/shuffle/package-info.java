/** What the scan's maps send to its reducers. */
@NullMarked
package roost.scan.shuffle;

import org.jspecify.annotations.NullMarked;

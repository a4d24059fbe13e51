/** What one worker holds of the shuffle: pieces in memory or in spill files, and their index. */
@NullMarked
package roost.shuffle.held;

import org.jspecify.annotations.NullMarked;

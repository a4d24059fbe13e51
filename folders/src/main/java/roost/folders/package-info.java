/** A node's local folders: where a worker keeps what, and how files are synced and removed. */
@NullMarked
package roost.folders;

import org.jspecify.annotations.NullMarked;

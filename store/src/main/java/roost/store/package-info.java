/**
 * A worker's block store: claims and watches its disks, joins the cluster and starts the rest. The
 * reasons and the measurements are in journal/disks.md.
 */
@NullMarked
package roost.store;

import org.jspecify.annotations.NullMarked;

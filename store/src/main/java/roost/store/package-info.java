/** A worker's block store: claims and watches its disks, joins the cluster and starts the rest. */
@NullMarked
package roost.store;

import org.jspecify.annotations.NullMarked;

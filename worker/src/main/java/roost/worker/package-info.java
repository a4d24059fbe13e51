/** The worker node: joins the block store, the shuffle and the runners. */
@NullMarked
package roost.worker;

import org.jspecify.annotations.NullMarked;

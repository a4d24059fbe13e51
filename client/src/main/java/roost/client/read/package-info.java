/** Internal: reads verified frames from local block files or from other workers. */
@NullMarked
package roost.client.read;

import org.jspecify.annotations.NullMarked;

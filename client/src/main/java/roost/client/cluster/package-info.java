/** Internal: what a client knows of the workers and of the namespace. */
@NullMarked
package roost.client.cluster;

import org.jspecify.annotations.NullMarked;

/** Internal: copies files and whole trees between a local disk and Roost. */
@NullMarked
package roost.client.tree;

import org.jspecify.annotations.NullMarked;

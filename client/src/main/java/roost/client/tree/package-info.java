/**
 * Internal: copies files and whole trees between a local disk and Roost. The reasons and the
 * measurements are in journal/client-writes.md and journal/import.md.
 */
@NullMarked
package roost.client.tree;

import org.jspecify.annotations.NullMarked;

/**
 * Internal: reads verified frames from local block files or from other workers. The reasons and the
 * measurements are in journal/client-reads.md.
 */
@NullMarked
package roost.client.read;

import org.jspecify.annotations.NullMarked;

/**
 * Fetches from the nearest copy, and this worker's part of its rack's cache. The reasons and the
 * measurements are in journal/rack-cache.md.
 */
@NullMarked
package roost.store.cache;

import org.jspecify.annotations.NullMarked;

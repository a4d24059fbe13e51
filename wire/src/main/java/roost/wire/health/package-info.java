/**
 * Which workers are well, by what gets through from them. Storage and the scheduler share this one
 * judgement. It does no I/O. The reasons are in journal/one-view-of-health.md.
 */
@NullMarked
package roost.wire.health;

import org.jspecify.annotations.NullMarked;

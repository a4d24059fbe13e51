/**
 * What jobs do about full disks, by the workers' ledgers. Like the core, whose thread owns it, it
 * does no I/O and reads no clock. See journal/space-ledger.md.
 *
 * <p>A job first helps itself: {@code Refusals} sends a task to roomier workers, and {@code
 * FullHomes} moves partitions. If there is nowhere to go the job is <i>stuck</i>, and the {@code
 * Arbiter} decides who gives way.
 */
@NullMarked
package roost.scheduler.space;

import org.jspecify.annotations.NullMarked;

/**
 * Makes each group's folder match its manifest: repair, scrubbing and the return of space. The
 * reasons and the measurements are in journal/reconciling.md.
 */
@NullMarked
package roost.store.reconcile;

import org.jspecify.annotations.NullMarked;

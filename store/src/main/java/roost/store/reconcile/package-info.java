/** Makes each group's folder match its manifest: repair, scrubbing and the return of space. */
@NullMarked
package roost.store.reconcile;

import org.jspecify.annotations.NullMarked;

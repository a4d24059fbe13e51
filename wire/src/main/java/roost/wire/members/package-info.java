/** Calls to the metadata nodes: which of them to ask, and when to ask again. */
@NullMarked
package roost.wire.members;

import org.jspecify.annotations.NullMarked;

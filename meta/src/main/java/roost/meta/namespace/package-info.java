/** Files and folders, as they are now and as running jobs have pinned them. */
@NullMarked
package roost.meta.namespace;

import org.jspecify.annotations.NullMarked;

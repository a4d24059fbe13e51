/** The write pipeline: the head's open blocks, and each member's hop. */
@NullMarked
package roost.store.write;

import org.jspecify.annotations.NullMarked;

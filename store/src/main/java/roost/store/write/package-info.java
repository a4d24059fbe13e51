/**
 * The write pipeline: the head's open blocks, and each member's hop. The reasons and the
 * measurements are in journal/write-pipeline.md.
 */
@NullMarked
package roost.store.write;

import org.jspecify.annotations.NullMarked;

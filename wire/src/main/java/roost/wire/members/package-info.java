/** What the metadata nodes say of themselves, asked all at once. */
@NullMarked
package roost.wire.members;

import org.jspecify.annotations.NullMarked;

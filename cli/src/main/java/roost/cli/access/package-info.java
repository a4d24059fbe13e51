/** Commands that make keys and credentials. */
@NullMarked
package roost.cli.access;

import org.jspecify.annotations.NullMarked;

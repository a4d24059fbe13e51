/** The commands for files. */
@NullMarked
package roost.cli.files;

import org.jspecify.annotations.NullMarked;

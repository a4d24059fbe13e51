/** The Java client for files and jobs. */
@NullMarked
package roost.client;

import org.jspecify.annotations.NullMarked;

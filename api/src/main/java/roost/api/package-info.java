/** The API that jobs are written against. */
@NullMarked
package roost.api;

import org.jspecify.annotations.NullMarked;

/** Internal: sends frames down pipelines, and commits the files that they make up. */
@NullMarked
package roost.client.write;

import org.jspecify.annotations.NullMarked;

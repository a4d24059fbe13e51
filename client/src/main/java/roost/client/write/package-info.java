/**
 * Internal: sends frames down pipelines, and commits the files that they make up. The reasons and
 * the measurements are in journal/client-writes.md and journal/write-pipeline.md.
 */
@NullMarked
package roost.client.write;

import org.jspecify.annotations.NullMarked;

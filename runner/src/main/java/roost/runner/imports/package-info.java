/**
 * The import job. It lives here because its tasks commit files, which the job API can't. The
 * reasons and the measurements are in journal/import.md.
 */
@NullMarked
package roost.runner.imports;

import org.jspecify.annotations.NullMarked;

/** The S3 endpoint and its keys. */
@NullMarked
package roost.cli.s3;

import org.jspecify.annotations.NullMarked;

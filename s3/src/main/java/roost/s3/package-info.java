/** A read-only S3 endpoint, which is a client of the cluster. */
@NullMarked
package roost.s3;

import org.jspecify.annotations.NullMarked;

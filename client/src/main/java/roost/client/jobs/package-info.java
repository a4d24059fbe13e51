/** Submitting and following jobs. */
@NullMarked
package roost.client.jobs;

import org.jspecify.annotations.NullMarked;

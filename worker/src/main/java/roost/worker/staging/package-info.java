/** Local copies of jobs' references and attachments. */
@NullMarked
package roost.worker.staging;

import org.jspecify.annotations.NullMarked;

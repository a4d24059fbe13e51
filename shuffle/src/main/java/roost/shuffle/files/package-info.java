/** The shuffle's files on a worker's disks. */
@NullMarked
package roost.shuffle.files;

import org.jspecify.annotations.NullMarked;

/** Roost as a Hadoop file system, for Spark and DistCp. See docs/hadoop.md. */
@NullMarked
package roost.hadoop;

import org.jspecify.annotations.NullMarked;

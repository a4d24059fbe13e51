/** A member's folder, and the RocksDB database in it. */
@NullMarked
package roost.consensus.storage;

import org.jspecify.annotations.NullMarked;

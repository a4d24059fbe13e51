/** A key-value store replicated with Ratis over RocksDB. */
@NullMarked
package roost.consensus;

import org.jspecify.annotations.NullMarked;

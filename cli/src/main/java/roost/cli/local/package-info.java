/** A whole cluster on one machine: a process for each node, on loopback. */
@NullMarked
package roost.cli.local;

import org.jspecify.annotations.NullMarked;

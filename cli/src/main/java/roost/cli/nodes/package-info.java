/** Commands that run one node in the foreground, or show and change a cluster's nodes. */
@NullMarked
package roost.cli.nodes;

import org.jspecify.annotations.NullMarked;

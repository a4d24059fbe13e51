/** Commands that run one node in the foreground, or act on the metadata members. */
@NullMarked
package roost.cli.nodes;

import org.jspecify.annotations.NullMarked;

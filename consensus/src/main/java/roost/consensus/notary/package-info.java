/**
 * The rules on which four members of release 3ae707c4 rely when they go on without the fifth. This
 * version keeps them only until it has retired that release's panel. Until then, an entry commits
 * once four members have it, or three have it and a panel of workers, the notaries, knows of it. No
 * I/O. See journal/cold-start.md.
 */
@NullMarked
package roost.consensus.notary;

import org.jspecify.annotations.NullMarked;

/**
 * The rules by which four members can prove that the fifth holds no committed entry that they lack.
 * An entry commits once four members have it, or three have it and a panel of workers, the
 * notaries, knows of it. No I/O. The proof is in journal/cold-start.md.
 */
@NullMarked
package roost.consensus.notary;

import org.jspecify.annotations.NullMarked;

/** The fault runner. It knows Roost only as users do: by the client library and the command. */
@NullMarked
package roost.faults;

import org.jspecify.annotations.NullMarked;

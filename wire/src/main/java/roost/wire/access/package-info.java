/** Who may do what: roles, credentials and the keys for TLS. */
@NullMarked
package roost.wire.access;

import org.jspecify.annotations.NullMarked;

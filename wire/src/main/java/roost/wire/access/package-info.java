/**
 * Who may do what: roles, credentials and the keys for TLS. The reasons and the measurements are in
 * journal/credentials.md.
 */
@NullMarked
package roost.wire.access;

import org.jspecify.annotations.NullMarked;

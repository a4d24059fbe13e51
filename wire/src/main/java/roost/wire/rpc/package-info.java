/**
 * Requests and streams over pooled, authenticated TCP connections. The reasons and the measurements
 * are in journal/transport.md and journal/slow-is-not-dead.md.
 */
@NullMarked
package roost.wire.rpc;

import org.jspecify.annotations.NullMarked;

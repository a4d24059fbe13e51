/** Requests and streams over pooled, authenticated TCP connections. */
@NullMarked
package roost.wire.rpc;

import org.jspecify.annotations.NullMarked;

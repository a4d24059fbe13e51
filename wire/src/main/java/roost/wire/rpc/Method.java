package roost.wire.rpc;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.util.function.Supplier;

/**
 * An RPC method. For a stream, {@code reply} is the kind of message that the server mostly sends.
 *
 * <p>Parsers are supplied lazily, so that a command loads only the messages that it uses.
 */
public record Method<Q extends Message, R extends Message>(
    int id, Supplier<Parser<Q>> request, Supplier<Parser<R>> reply) {}

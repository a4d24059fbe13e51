package roost.simulation.meta;

import static roost.simulation.world.World.MILLI;
import static roost.simulation.world.World.SECOND;

import com.google.protobuf.ByteString;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import roost.simulation.world.Node;
import roost.wire.proto.Command;
import roost.wire.proto.Reply;

/** A node's calls to whichever member leads, tried again through failovers. */
public final class MetaCaller {
  private static final long MEMBER_TIMEOUT = 2 * SECOND;
  private static final long PATIENCE = 30 * SECOND;

  public final MetaService service;
  public final Node node;
  private int current;

  public MetaCaller(MetaService service, Node node) {
    this.service = service;
    this.node = node;
  }

  /** {@code done} gets null if no leader answered. */
  public <R> void call(BiConsumer<Leader, Consumer<R>> serve, Consumer<R> done) {
    tryUntil(node.world.now() + PATIENCE, serve, done);
  }

  /** Gives the command an id, unless it has one. */
  public void mutate(Command.Builder command, Consumer<Reply> done) {
    Command once = (command.getId().isEmpty() ? command.setId(newId()) : command).build();
    this.<Reply>call(
        (leader, reply) -> leader.mutate(once, answer -> reply.accept(ifSettled(answer))),
        reply -> done.accept(reply == null ? MetaService.unknownOutcome() : reply));
  }

  public ByteString newId() {
    byte[] id = new byte[16];
    node.world.random.nextBytes(id);
    return ByteString.copyFrom(id);
  }

  private static Reply ifSettled(Reply reply) {
    return MetaService.unknownOutcome().equals(reply) ? null : reply;
  }

  private <R> void tryUntil(
      long deadline, BiConsumer<Leader, Consumer<R>> serve, Consumer<R> done) {
    int tried = current;
    Member member = service.members.get(tried);
    service.network.<R>callRepeatable(
        node,
        member.node,
        MEMBER_TIMEOUT,
        reply -> {
          if (member.leader == null) {
            reply.accept(null);
          } else {
            serve.accept(member.leader, reply);
          }
        },
        reply -> {
          if (reply != null || node.world.now() > deadline) {
            done.accept(reply);
          } else {
            current = current == tried ? (tried + 1) % service.members.size() : current;
            node.after(60 * MILLI, () -> tryUntil(deadline, serve, done));
          }
        });
  }
}

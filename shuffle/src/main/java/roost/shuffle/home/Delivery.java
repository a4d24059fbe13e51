package roost.shuffle.home;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.shuffle.records.Batch;
import roost.shuffle.streams.Payloads;
import roost.shuffle.streams.Uplink;
import roost.wire.RoostException;
import roost.wire.proto.Pulled;
import roost.wire.rpc.Exchange;

/** All that one pull brought, which goes to the home's mate before the home takes it. */
final class Delivery {
  private record Part(Pulled message, @Nullable Batch batch) {}

  private final List<Part> parts = new ArrayList<>();

  private Delivery() {}

  static Delivery receive(Exchange exchange, Uplink uplink, String fromRack) throws RoostException {
    Delivery delivery = new Delivery();
    Pulled message;
    do {
      message = exchange.receive(Pulled.parser());
      Batch batch = null;
      if (message.hasSlices()) {
        byte[] slices = Payloads.receive(exchange, Batch.bytesOf(message.getSlices()));
        uplink.received(fromRack, slices.length);
        batch = new Batch(message.getOutput(), message.getBatch(), message.getSlices(), slices);
        batch.verify();
      }
      delivery.parts.add(new Part(message, batch));
    } while (!message.hasLast());
    return delivery;
  }

  void sendTo(Exchange mate) throws RoostException {
    for (Part part : parts.subList(0, parts.size() - 1)) {
      byte[] bytes = part.batch == null ? new byte[0] : part.batch.bytes();
      Payloads.send(mate, part.message, ByteBuffer.wrap(bytes));
    }
    mate.send(parts.getLast().message);
  }

  void giveTo(Lot lot, String source) {
    for (Part part : parts) {
      if (part.batch != null) {
        lot.accept(source, part.batch);
      } else if (part.message.hasEnd()) {
        lot.acceptEnd(source, part.message.getOutput(), part.message.getEnd());
      }
    }
  }

  List<Pulled> messages() {
    return parts.stream().map(Part::message).toList();
  }

  boolean isEmpty() {
    return parts.size() == 1;
  }

  boolean hasBatches() {
    return parts.stream().anyMatch(part -> part.batch != null);
  }

  long bytes() {
    return parts.stream()
        .mapToLong(part -> part.batch == null ? 0 : part.batch.bytes().length)
        .sum();
  }

  boolean wasCutShort() {
    return parts.getLast().message.getLast();
  }
}

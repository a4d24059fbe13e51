package roost.cli;

import java.lang.reflect.AnnotatedElement;
import java.net.InetAddress;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import javax.crypto.Mac;
import roost.cli.jobs.JobOptions;
import roost.wire.proto.Command;
import roost.wire.rpc.Nonces;

/**
 * Starts up the libraries that nearly every command needs, on other cores, while the arguments are
 * parsed. Their first use is half of a short command's time. A failure here recurs at the real use,
 * and is reported there.
 */
public final class HeadStart {
  private HeadStart() {}

  public static void begin() {
    List<Callable<?>> firstUses =
        List.of(
            HeadStart::annotations, HeadStart::secrets, HeadStart::messages, HeadStart::sockets);
    for (Callable<?> use : firstUses) {
      Thread.ofPlatform().daemon().name("head-start").start(new FutureTask<>(use));
    }
  }

  /** The JDK generates a class for each kind of annotation that picocli comes across. */
  private static Object annotations() {
    return Stream.<AnnotatedElement[]>of(
            Object.class.getMethods(), JobOptions.class.getDeclaredFields())
        .flatMap(Stream::of)
        .map(AnnotatedElement::getAnnotations)
        .toList();
  }

  private static Object secrets() throws Exception {
    return List.of(Nonces.next(), Mac.getInstance("HmacSHA256"));
  }

  private static Object messages() {
    return Command.newBuilder().build().toByteArray();
  }

  private static Object sockets() throws Exception {
    SocketChannel.open().close();
    return InetAddress.getLoopbackAddress();
  }
}

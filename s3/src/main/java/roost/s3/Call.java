package roost.s3;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.jspecify.annotations.Nullable;
import roost.client.RoostClient;
import roost.client.cluster.Namespace;
import roost.s3.Refusal.Code;
import roost.wire.Asker;
import roost.wire.proto.ChangeObject;
import roost.wire.proto.Command;
import roost.wire.proto.Entry;
import roost.wire.proto.Reply;

/** A request whose signature is good, with the client of whoever signed it. */
record Call(
    Request request,
    Response response,
    Target target,
    HttpFields headers,
    RoostClient client,
    boolean mayWrite,
    Signer signer,
    Line line) {

  /** Empty if it is absent. */
  String header(String name) {
    return requireNonNullElse(headers.get(name), "");
  }

  void answer(String header, String value) {
    response.getHeaders().put(header, value);
  }

  Namespace namespace() {
    return new Namespace(client.meta());
  }

  /** Null unless a file is there. */
  @Nullable Entry fileAt(String path) throws IOException {
    Entry entry = namespace().find(path, true);
    return entry == null || entry.getFolder() ? null : entry;
  }

  /** Null unless a file or a folder's own object has this key. */
  @Nullable Entry objectAt(String key) throws IOException {
    try {
      return Stored.find(key, namespace(), false).getEntry();
    } catch (IOException e) {
      if (Refusal.of(e).code == Code.NoSuchKey) {
        return null;
      }
      throw e;
    }
  }

  /** The path of the file that the request would write. */
  String newPath() throws Refusal {
    return pathOf(target.key());
  }

  static String pathOf(String key) throws Refusal {
    if (!Stored.isPath(key)) {
      throw new Refusal(
          Code.InvalidArgument,
          "'%s' is no path in Roost. Names between slashes can't be empty, '.' or '..'"
              .formatted(key));
    }
    return "/" + key;
  }

  Reply change(String path, ChangeObject.Builder change) throws IOException {
    return change(path, change, line);
  }

  Reply change(String path, ChangeObject.Builder change, Asker asker) throws IOException {
    return client.meta().mutate(Command.newBuilder().setChangeObject(change.setPath(path)), asker);
  }

  /** For headers that ask for something which Roost would otherwise silently not do. */
  void refuseHeaders(String... starts) throws Refusal {
    for (HttpField header : headers) {
      if (Stream.of(starts).anyMatch(header.getLowerCaseName()::startsWith)) {
        throw new Refusal(
            Code.NotImplemented, "Roost's S3 endpoint does not offer " + header.getName());
      }
    }
  }
}

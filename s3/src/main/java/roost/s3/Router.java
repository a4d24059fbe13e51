package roost.s3;

import java.io.IOException;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpHeaderValue;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.s3.Refusal.Code;
import roost.wire.RoostException;

/** Admits a request and picks its operation, on a virtual thread of its own. */
final class Router extends Handler.Abstract {
  private static final Logger LOGGER = LoggerFactory.getLogger(Router.class);
  private static final String REQUEST_ID = "x-amz-request-id";

  private final Callers callers;
  private final Sender sender = new Sender();
  private final Saver saver;

  Router(Callers callers, boolean overwrites) {
    this.callers = callers;
    saver = new Saver(overwrites, new Turns(), new Md5s(callers));
  }

  @Override
  public boolean handle(Request request, Response response, Callback done) {
    String id = Long.toHexString(ThreadLocalRandom.current().nextLong());
    response.getHeaders().put(REQUEST_ID, id);
    Call call = null;
    try {
      call = callers.admit(request, response);
      Xml answer = route(call);
      call.line().noteSaved();
      if (answer == null) {
        done.succeeded();
      } else {
        answer.send(response, done);
      }
    } catch (IOException e) {
      if (!response.isCommitted()) {
        response.reset();
        if (call != null) {
          skipBody(request);
          call.line().warnOfLostRequests();
        }
        Refusal refusal = Refusal.of(e);
        response.setStatus(refusal.code.status);
        response.getHeaders().put(REQUEST_ID, id);
        if (refusal.code == Code.NoSuchKey) {
          response.getHeaders().put("x-amz-delete-marker", "false");
        }
        if (refusal.code.status == HttpStatus.INTERNAL_SERVER_ERROR_500) {
          LOGGER.warn("Request {} failed: {}", id, refusal.getMessage());
        }
        refusal.addTo(Xml.bare("Error")).add("RequestId", id).send(response, done);
      } else {
        // The connection breaks short of its Content-Length, which is all that the client learns.
        if (e instanceof RoostException || e instanceof Refusal) {
          LOGGER.warn("Broke off {}: {}", request.getHttpURI().getPath(), e.getMessage());
        }
        done.failed(new Request.Handler.AbortException(e));
      }
    }
    return true;
  }

  /** A client that is still sending would see a broken pipe, and not the reason. */
  private static void skipBody(Request request) {
    if (Request.getContentBytesRead(request) > 0
        || !request.getHeaders().contains(HttpHeader.EXPECT, HttpHeaderValue.CONTINUE.asString())) {
      try {
        Content.Source.consumeAll(request);
      } catch (IOException ignored) {
        // The client has gone, and the answer will fail too.
      }
    }
  }

  /** Returns the answer's body, unless it has none or has been sent. */
  private @Nullable Xml route(Call call) throws IOException {
    String method = call.request().getMethod();
    boolean reads = method.equals("GET") || method.equals("HEAD");
    if (!reads && !call.mayWrite()) {
      throw new Refusal(
          Code.AccessDenied,
          "These keys only read. `roost s3 env --write` prints keys that write. Or use `roost put` or `roost import`");
    }
    if (reads && call.target().path().equals("/")) {
      Xml xml = Xml.of("ListAllMyBucketsResult").begin("Buckets").begin("Bucket");
      return xml.add("Name", Target.BUCKET)
          .add("CreationDate", ObjectList.TIME.format(Instant.EPOCH));
    }
    call.target().requireBucket();
    if (call.target().key().isEmpty()) {
      return reads ? readBucket(call) : changeBucket(call, method);
    }
    return switch (method) {
      case "GET", "HEAD" -> get(call);
      case "PUT" -> put(call);
      case "POST" -> post(call);
      case "DELETE" -> delete(call);
      default -> throw new Refusal(Code.MethodNotAllowed, "S3 has no method " + method);
    };
  }

  private static Xml readBucket(Call call) throws IOException {
    Target target = call.target();
    if (target.has("location")) {
      return Xml.of("LocationConstraint");
    }
    if (target.has("versioning")) {
      return Xml.of("VersioningConfiguration");
    }
    return target.has("uploads")
        ? UploadList.answer(call)
        : new ObjectList(target).answer(call.namespace());
  }

  private Xml changeBucket(Call call, String method) throws IOException {
    if (method.equals("POST") && call.target().has("delete")) {
      return ObjectDelete.many(call, saver.turns());
    }
    call.target().allowOnly(Set.of());
    throw method.equals("PUT")
        ? new Refusal(Code.BucketAlreadyOwnedByYou, "The bucket exists")
        : new Refusal(Code.MethodNotAllowed, "The bucket can't be deleted, and takes no forms");
  }

  private @Nullable Xml get(Call call) throws IOException {
    if (call.target().has(Multipart.ID)) {
      return Multipart.listParts(call);
    }
    if (call.target().has("tagging")) {
      // The AWS CLI asks before it copies a large object.
      var _ = Stored.find(call.target().key(), call.namespace(), false);
      return Xml.of("Tagging").begin("TagSet");
    }
    ObjectGet.answer(call, sender, saver.md5s());
    return null;
  }

  private @Nullable Xml put(Call call) throws IOException {
    boolean isPart = call.target().has(Multipart.ID);
    if (call.headers().contains(CopySource.HEADER)) {
      return isPart ? new Multipart(saver).copyPart(call) : new ObjectPut(saver).copy(call);
    }
    if (isPart) {
      new Multipart(saver).putPart(call);
    } else {
      new ObjectPut(saver).put(call);
    }
    return null;
  }

  private Xml post(Call call) throws IOException {
    if (call.target().has("uploads")) {
      return Multipart.begin(call);
    }
    return new Multipart(saver).complete(call);
  }

  private static @Nullable Xml delete(Call call) throws IOException {
    if (call.target().has(Multipart.ID)) {
      Multipart.abort(call);
    } else {
      ObjectDelete.one(call);
    }
    call.response().setStatus(HttpStatus.NO_CONTENT_204);
    return null;
  }
}

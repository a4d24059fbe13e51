package roost.s3;

import java.io.IOException;
import java.time.Instant;
import java.util.Set;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.client.RoostClient;
import roost.client.cluster.Namespace;
import roost.s3.Refusal.Code;
import roost.wire.RoostException;

/** Admits a request and picks its operation, on a virtual thread of its own. */
final class Router extends Handler.Abstract {
  private static final Logger LOGGER = LoggerFactory.getLogger(Router.class);
  private static final String BUCKET = "roost";

  private final Callers callers;
  private final Sender sender = new Sender();

  Router(Callers callers) {
    this.callers = callers;
  }

  @Override
  public boolean handle(Request request, Response response, Callback done) {
    try {
      route(request, response, done);
    } catch (IOException e) {
      if (!response.isCommitted()) {
        Refusal refusal = Refusal.of(e);
        response.reset();
        response.setStatus(refusal.code.status);
        refusal.xml().send(response, done);
      } else {
        // The connection breaks short of its Content-Length, which is all that the client learns.
        if (e instanceof RoostException) {
          LOGGER.warn("Broke off {}: {}", request.getHttpURI().getPath(), e.getMessage());
        }
        done.failed(new Request.Handler.AbortException(e));
      }
    }
    return true;
  }

  private void route(Request request, Response response, Callback done) throws IOException {
    Target target = Target.parse(request.getHttpURI().getPath(), request.getHttpURI().getQuery());
    RoostClient client = callers.admit(request, target);
    if (!HttpMethod.GET.is(request.getMethod()) && !HttpMethod.HEAD.is(request.getMethod())) {
      throw new Refusal(
          Code.AccessDenied,
          "Roost's S3 endpoint is read-only. Write with `roost put` or `roost import`");
    }
    if (target.path().equals("/")) {
      Xml xml = Xml.of("ListAllMyBucketsResult").begin("Buckets").begin("Bucket");
      xml.add("Name", BUCKET).add("CreationDate", ObjectList.TIME.format(Instant.EPOCH));
      xml.send(response, done);
    } else if (!target.bucket().equals(BUCKET)) {
      throw new Refusal(
          Code.NoSuchBucket,
          "The only bucket is '%1$s'. Try s3://%1$s%2$s".formatted(BUCKET, target.path()));
    } else if (!target.key().isEmpty()) {
      ObjectGet.answer(target, client, sender, response);
      done.succeeded();
    } else if (target.query().containsKey("location")) {
      target.allowOnly(Set.of("location"));
      Xml.of("LocationConstraint").send(response, done);
    } else {
      new ObjectList(target).answer(new Namespace(client.meta())).send(response, done);
    }
  }
}

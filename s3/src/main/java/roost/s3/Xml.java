package roost.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/** Writes an answer. The JDK's writer leaves a carriage return bare, which changes a name. */
final class Xml {
  private final StringBuilder text =
      new StringBuilder("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n");
  private final Deque<String> open = new ArrayDeque<>();

  private Xml(String root, String attributes) {
    text.append('<').append(root).append(attributes).append('>');
    open.push(root);
  }

  static Xml of(String root) {
    return new Xml(root, " xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"");
  }

  /** Errors have no namespace. */
  static Xml bare(String root) {
    return new Xml(root, "");
  }

  Xml begin(String element) {
    text.append('<').append(element).append('>');
    open.push(element);
    return this;
  }

  Xml end() {
    text.append("</").append(open.pop()).append('>');
    return this;
  }

  Xml add(String element, Object value) {
    begin(element);
    for (char c : value.toString().toCharArray()) {
      if (c < ' ' || c == '<' || c == '>' || c == '&') {
        text.append("&#").append((int) c).append(';');
      } else {
        text.append(c);
      }
    }
    return end();
  }

  Xml person(String element, String name) {
    return begin(element).add("ID", name).add("DisplayName", name).end();
  }

  /** Ends the open elements, and the response. */
  void send(Response response, Callback done) {
    while (!open.isEmpty()) {
      end();
    }
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, "application/xml");
    response.write(true, ByteBuffer.wrap(text.toString().getBytes(UTF_8)), done);
  }
}

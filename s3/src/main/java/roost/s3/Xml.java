package roost.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/** Writes an answer. The JDK's writer leaves a carriage return bare, which changes a name. */
final class Xml {
  private final StringBuilder text = new StringBuilder();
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
    byte[] bytes = (start(response) + text).getBytes(UTF_8);
    response.write(
        true, ByteBuffer.wrap(response.isCommitted() ? padded(bytes, response) : bytes), done);
  }

  /** Fills an answer that has begun to its stated length. The result is in its last bytes. */
  private static byte[] padded(byte[] end, Response response) {
    long stated = response.getHeaders().getLongField(HttpHeader.CONTENT_LENGTH);
    byte[] rest = new byte[Math.toIntExact(stated - Response.getContentBytesWritten(response))];
    Arrays.fill(rest, (byte) ' ');
    System.arraycopy(end, 0, rest, rest.length - end.length, end.length);
    return rest;
  }

  /** Makes a response one of XML, and returns what it must begin with, unless it has begun. */
  static String start(Response response) {
    if (response.isCommitted()) {
      return "";
    }
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, "application/xml");
    return "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";
  }
}

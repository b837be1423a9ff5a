package tessera.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.Map;
import java.util.TreeMap;
import tessera.client.Reply;

/** A bare socket, for requests and paces that no HTTP client would produce. */
final class Wire implements AutoCloseable {
  record Head(int status, Map<String, String> headers) {}

  record Answer(Map<String, String> headers, Reply reply) {}

  private final Socket socket = new Socket();
  private final InputStream in;

  Wire(InetSocketAddress address) throws IOException {
    socket.setReceiveBufferSize(16 << 10);
    socket.setSoTimeout(20_000);
    socket.connect(address);
    in = new BufferedInputStream(socket.getInputStream());
  }

  /** The text of a request. The line is its method and target. */
  static String request(String line, String body, String... headers) {
    var text = new StringBuilder(line + " HTTP/1.1\r\nHost: 127.0.0.1:80\r\n");
    for (String header : headers) {
      text.append(header).append("\r\n");
    }
    if (!body.isEmpty()) {
      text.append("Content-Length: ").append(body.getBytes(UTF_8).length).append("\r\n");
    }
    return text + "\r\n" + body;
  }

  Wire send(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return this;
  }

  Head head() throws IOException {
    int status = Integer.parseInt(line().split(" ", 3)[1]);
    Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (String line = line(); !line.isEmpty(); line = line()) {
      String[] parts = line.split(": ", 2);
      headers.put(parts[0], parts[1]);
    }
    return new Head(status, headers);
  }

  Answer answer() throws IOException {
    Head head = head();
    byte[] body = in.readNBytes(Integer.parseInt(head.headers().get("Content-Length")));
    return new Answer(head.headers(), new Reply(head.status(), body));
  }

  Reply reply() throws IOException {
    return answer().reply();
  }

  /** Everything until the server closes. */
  String rest() throws IOException {
    return new String(in.readAllBytes(), UTF_8);
  }

  /** Waits for the server to send or to close, and says which. */
  boolean isClosedByServer() throws IOException {
    try {
      return in.read() < 0;
    } catch (SocketException reset) {
      return true;
    }
  }

  String line() throws IOException {
    var line = new ByteArrayOutputStream();
    for (int next = in.read(); next != '\n'; next = in.read()) {
      if (next < 0) {
        throw new EOFException();
      }
      line.write(next);
    }
    return line.toString(ISO_8859_1).stripTrailing();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}

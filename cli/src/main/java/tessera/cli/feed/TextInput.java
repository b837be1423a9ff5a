package tessera.cli.feed;

import static org.apache.commons.io.ByteOrderMark.UTF_16BE;
import static org.apache.commons.io.ByteOrderMark.UTF_16LE;
import static org.apache.commons.io.ByteOrderMark.UTF_32BE;
import static org.apache.commons.io.ByteOrderMark.UTF_32LE;
import static org.apache.commons.io.ByteOrderMark.UTF_8;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.BoundedInputStream;

/** A file's characters: unzipped, decoded, counted, and never too many for one row. */
final class TextInput extends Reader {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int MAX_ROW_CHARS = 4 << 20;

  /** Stands for bytes that could not be decoded, so that their row can be named. No text has it. */
  private static final char UNDECODABLE = '\uD800';

  /** A row went on for longer than any listing could. */
  static final class LongRow extends IOException {
    private static final long serialVersionUID = 1;

    LongRow() {
      super("a row is over 4 MiB long, where a listing may have 1 MiB");
    }
  }

  private final boolean marked;
  private final BoundedInputStream counted;
  private final Charset charset;
  private final Reader decoded;
  private long rowChars;

  TextInput(InputStream file, Charset unlessMarked) throws IOException {
    counted = BoundedInputStream.builder().setInputStream(file).get();
    BOMInputStream bytes =
        BOMInputStream.builder()
            .setInputStream(unzipped(new BufferedInputStream(counted, BUFFER_BYTES)))
            .setByteOrderMarks(UTF_8, UTF_16LE, UTF_16BE, UTF_32LE, UTF_32BE)
            .get();
    marked = bytes.hasBOM();
    charset = marked ? Charset.forName(bytes.getBOMCharsetName()) : unlessMarked;
    decoded =
        new InputStreamReader(
            bytes,
            charset
                .newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .onUnmappableCharacter(CodingErrorAction.REPLACE)
                .replaceWith(String.valueOf(UNDECODABLE)));
  }

  /** How much of the file itself has been read. */
  long bytesRead() {
    return counted.getCount();
  }

  /** Whether it starts with a byte-order mark. */
  boolean isMarked() {
    return marked;
  }

  void startRow() {
    rowChars = 0;
  }

  /** Throws {@link BadRow} if some of these characters could not be decoded. */
  void requireDecoded(String part) {
    // Followed by a low surrogate, it is half of a real character.
    for (int at = part.indexOf(UNDECODABLE); at >= 0; at = part.indexOf(UNDECODABLE, at + 1)) {
      if (part.codePointAt(at) == UNDECODABLE) {
        throw new BadRow(
            "is not " + charset + ": name the file's --encoding, such as windows-1252 or UTF-16LE");
      }
    }
  }

  @Override
  public int read(char[] into, int offset, int length) throws IOException {
    if (rowChars > MAX_ROW_CHARS) {
      throw new LongRow();
    }
    try {
      int count = decoded.read(into, offset, Math.min(length, BUFFER_BYTES));
      rowChars += count;
      return count;
    } catch (EOFException e) {
      throw new IOException("the gzip data ends early");
    }
  }

  @Override
  public void close() throws IOException {
    decoded.close();
  }

  private static InputStream unzipped(BufferedInputStream in) throws IOException {
    in.mark(2);
    int magic = in.read() | in.read() << 8;
    in.reset();
    if (magic != GZIPInputStream.GZIP_MAGIC) {
      return in;
    }
    // The JDK's reader takes a damaged header of a later member for the end of the file.
    return GzipCompressorInputStream.builder()
        .setInputStream(in)
        .setDecompressConcatenated(true)
        .get();
  }
}

package tessera.cluster.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import tessera.cluster.api.Ask;
import tessera.cluster.env.Addressee;
import tessera.index.Refusal;
import tessera.store.id.Token;

/**
 * What follows a {@link FrameHeader} on a connection for asks: {@code type:i8 id:i64 payload},
 * big-endian. The asking end chooses the ids.
 *
 * <pre>
 *   ASK      kind:i8 wire:i16 partition:i16 cluster:i64 epoch:i64 seq:i64 body
 *   REPLY    the reply
 *   REFUSAL  code:i8, and the detail in UTF-8
 *   CANCEL   nothing
 *   BEAT     nothing; but the asking end's first has a frame with its {@link Addressee}
 * </pre>
 *
 * <p>A watch has 0 for its wire, and the wire as its body.
 */
record AskFrame(Type type, long id, byte[] payload) {
  enum Type {
    ASK,
    REPLY,
    REFUSAL,
    CANCEL,
    BEAT
  }

  static final int PREFIX_BYTES = 1 + Long.BYTES;
  static final List<Type> TYPES = List.of(Type.values());
  static final AskFrame BEAT = new AskFrame(Type.BEAT, 0, new byte[0]);

  private static final List<Ask.Kind> KINDS = List.of(Ask.Kind.values());
  private static final List<Refusal.Code> CODES = List.of(Refusal.Code.values());
  private static final int ASK_HEAD_BYTES = 1 + Integer.BYTES + Token.FIELD_BYTES;

  private static final FrameCodec<Addressee> ADDRESSEES = new FrameCodec<>(Addressee.class);

  static AskFrame naming(Addressee to) {
    return new AskFrame(Type.BEAT, 0, ADDRESSEES.encode(to));
  }

  static AskFrame of(long id, Ask ask) {
    boolean isWatch = ask.kind() == Ask.Kind.WATCH;
    byte[] body = isWatch ? new byte[] {(byte) ask.wire()} : ask.body();
    ByteBuffer out = ByteBuffer.allocate(ASK_HEAD_BYTES + body.length);
    out.put((byte) KINDS.indexOf(ask.kind()))
        .putShort((short) (isWatch ? 0 : ask.wire()))
        .putShort((short) ask.partition());
    ask.snapshot().writeTo(out);
    return new AskFrame(Type.ASK, id, out.put(body).array());
  }

  static AskFrame of(long id, Refusal refusal) {
    byte[] detail = refusal.detail().getBytes(UTF_8);
    ByteBuffer out = ByteBuffer.allocate(1 + detail.length);
    return new AskFrame(
        Type.REFUSAL, id, out.put((byte) CODES.indexOf(refusal.code())).put(detail).array());
  }

  static AskFrame cancel(long id) {
    return new AskFrame(Type.CANCEL, id, new byte[0]);
  }

  Ask toAsk() {
    ByteBuffer in = ByteBuffer.wrap(payload);
    Ask.Kind kind = KINDS.get(in.get());
    int stated = in.getShort();
    byte[] body = Arrays.copyOfRange(payload, ASK_HEAD_BYTES, payload.length);
    int wire = kind == Ask.Kind.WATCH && body.length > 0 ? body[0] : stated;
    return new Ask(kind, in.getShort(), Token.readFrom(in), body, wire);
  }

  Addressee toAddressee() {
    return ADDRESSEES.decode(payload);
  }

  Refusal toRefusal() {
    return CODES.get(payload[0]).because(new String(payload, 1, payload.length - 1, UTF_8));
  }

  int wireBytes() {
    return FrameHeader.BYTES + PREFIX_BYTES + payload.length;
  }

  void appendTo(ByteBuf out) {
    int start = out.writerIndex();
    out.writeZero(FrameHeader.BYTES)
        .writeByte(TYPES.indexOf(type))
        .writeLong(id)
        .writeBytes(payload);
    FrameHeader.of(out.slice(start + FrameHeader.BYTES, PREFIX_BYTES + payload.length))
        .writeTo(out.slice(start, FrameHeader.BYTES));
  }
}

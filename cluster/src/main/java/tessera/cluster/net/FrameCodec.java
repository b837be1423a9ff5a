package tessera.cluster.net;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.OutputStream;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.LinkedHashSet;
import java.util.Set;
import tessera.store.config.NamedMembers;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * Turns a record into a frame and back: a {@link FrameHeader}, then CBOR. A record is a map of its
 * components, and a member of a sealed interface is wrapped in a map whose one key is its simple
 * name. The types are found by walking from the root, so a new message needs no code here.
 *
 * <p>So Java's names are in the frames. A type or component that is renamed after a release keeps
 * its old name there with {@code JsonTypeName} or {@code JsonProperty}, or {@code
 * ReleasedFramesTest} fails.
 */
public final class FrameCodec<T> {
  private final ObjectWriter writer;
  private final ObjectReader reader;

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
  private interface Tagged {}

  public FrameCodec(Class<T> root) {
    Set<Class<?>> types = new LinkedHashSet<>();
    collect(root, types);
    CBORMapper.Builder builder = NamedMembers.builder();
    for (Class<?> type : types) {
      if (type.isSealed()) {
        builder.addMixIn(type, Tagged.class).registerSubtypes(type.getPermittedSubclasses());
      }
    }
    CBORMapper mapper = builder.build();
    // Asking builds and caches each type's codec, which must not be left for a takeover to pay.
    for (Class<?> type : types) {
      mapper.writerFor(type);
      mapper.readerFor(type);
    }
    writer = mapper.writerFor(root);
    reader = mapper.readerFor(root);
  }

  private static void collect(Type type, Set<Class<?>> found) {
    if (type instanceof ParameterizedType generic) {
      for (Type argument : generic.getActualTypeArguments()) {
        collect(argument, found);
      }
    } else if (type instanceof Class<?> record && record.isRecord() && found.add(record)) {
      for (RecordComponent component : record.getRecordComponents()) {
        collect(component.getGenericType(), found);
      }
    } else if (type instanceof Class<?> set
        && set.isInterface()
        && set.isSealed()
        && found.add(set)) {
      for (Class<?> member : set.getPermittedSubclasses()) {
        collect(member, found);
      }
    }
  }

  public byte[] encode(T value) {
    ByteBuf frame = Unpooled.buffer();
    encode(value, frame);
    return ByteBufUtil.getBytes(frame);
  }

  /** Writes one frame into an empty buffer. */
  void encode(T value, ByteBuf frame) {
    frame.writeZero(FrameHeader.BYTES);
    OutputStream body = new ByteBufOutputStream(frame);
    writer.writeValue(body, value);
    FrameHeader.of(frame.duplicate().skipBytes(FrameHeader.BYTES)).writeTo(frame);
  }

  /** Reads one whole frame, or throws an unchecked exception that says what is wrong with it. */
  public T decode(byte[] frame) {
    ByteBuf in = Unpooled.wrappedBuffer(frame);
    return decode(FrameHeader.read(in), ByteBufUtil.getBytes(in));
  }

  T decode(FrameHeader header, byte[] body) {
    header.verify(body);
    T value = reader.readValue(body);
    if (value == null) {
      throw new CorruptedFrameException("a frame holds nothing");
    }
    return value;
  }
}

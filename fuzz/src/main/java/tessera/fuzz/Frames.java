package tessera.fuzz;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tessera.cluster.env.HeartbeatMessage;
import tessera.cluster.env.Message;
import tessera.cluster.env.Network.Envelope;
import tessera.cluster.group.Group;
import tessera.cluster.group.Member;
import tessera.cluster.net.FrameCodec;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;

/** A peer's frame closes its connection, or holds a message that can be passed on unchanged. */
final class Frames implements Target {
  private static final FrameCodec<Envelope> CODEC = new FrameCodec<>(Envelope.class);
  private static final int HEADER_BYTES = 16;
  private static final int LENGTH_OFFSET = 4;
  private static final Map<Type, Object> PLAIN =
      Map.of(
          long.class,
          300L,
          int.class,
          7,
          Integer.class,
          7,
          Long.class,
          300L,
          boolean.class,
          true,
          Boolean.class,
          true,
          String.class,
          "node-1",
          byte[].class,
          new byte[] {1, 2, 3},
          GroupId.class,
          new GroupId(1, 3),
          Duration.class,
          Duration.ofSeconds(1));

  @Override
  public List<byte[]> seeds() {
    List<byte[]> seeds = new ArrayList<>();
    for (Class<?> type : Message.kinds()) {
      var sender = (Member) sample(Member.class);
      seeds.add(CODEC.encode(new Envelope(7, sender, new Epoch(3), (Message) sample(type))));
    }
    return seeds;
  }

  private static Object sample(Type type) {
    if (type instanceof ParameterizedType generic) {
      Type[] of = generic.getActualTypeArguments();
      return of.length == 1
          ? List.of(sample(of[0]))
          : new TreeMap<>(Map.of(sample(of[0]), sample(of[1])));
    }
    Class<?> kind = (Class<?>) type;
    Object plain = PLAIN.get(kind);
    if (plain != null) {
      return plain;
    } else if (kind == Group.class) {
      return new Group((Member) sample(Member.class), List.of((Member) sample(Member.class)));
    } else if (kind == Message.class) {
      return sample(HeartbeatMessage.Confirm.class);
    } else if (kind == int[].class) {
      return new int[] {1, 2, 3};
    } else if (kind.isEnum()) {
      return kind.getEnumConstants()[0];
    } else if (kind.isSealed()) {
      return sample(kind.getPermittedSubclasses()[0]);
    }
    List<RecordComponent> parts = List.of(kind.getRecordComponents());
    try {
      return kind.getConstructor(parts.stream().map(RecordComponent::getType).toArray(Class[]::new))
          .newInstance(parts.stream().map(part -> sample(part.getGenericType())).toArray());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot make a sample of " + kind, e);
    }
  }

  @Override
  public boolean run(byte[] input) {
    if (input.length >= HEADER_BYTES) {
      ByteBuffer.wrap(input).putInt(LENGTH_OFFSET, input.length - HEADER_BYTES);
    }
    Envelope envelope;
    try {
      envelope = CODEC.decode(input);
    } catch (RuntimeException closesTheConnection) {
      return false;
    }
    byte[] again = CODEC.encode(envelope);
    if (!Arrays.equals(again, CODEC.encode(CODEC.decode(again)))) {
      throw new AssertionError("a message changes when it is passed on: " + envelope);
    }
    return true;
  }
}

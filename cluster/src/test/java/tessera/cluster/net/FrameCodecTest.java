package tessera.cluster.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.cluster.env.Message;
import tessera.cluster.env.Network.Envelope;
import tessera.cluster.env.StatusMessage;
import tessera.cluster.env.WriteMessage;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Member;
import tessera.index.Refusal;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.write.WriteOutcome;

class FrameCodecTest {
  private static final FrameCodec<Envelope> CODEC = new FrameCodec<>(Envelope.class);
  private static final Member SENDER = new Member("a", -1, 2, "127.0.0.1:1", "127.0.0.1:2", "");

  private final Random random = new Random(1);

  record Derived(long count, boolean isOpen) {
    public boolean isEmpty() {
      return count == 0;
    }

    public long getDouble() {
      return 2 * count;
    }
  }

  static Envelope envelope(Message message) {
    return new Envelope(7, SENDER, new Epoch(3), message);
  }

  static List<Class<? extends Message>> messageTypes() {
    return Message.kinds();
  }

  @Test
  void noTwoMessagesShareAName() {
    assertThat(Message.kinds()).map(Class::getSimpleName).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @MethodSource("messageTypes")
  void everyMessageComesBackAsItWas(Class<?> type) {
    for (int i = 0; i < 50; i++) {
      Envelope sent = envelope((Message) arbitrary(type));
      assertThat(CODEC.decode(CODEC.encode(sent))).usingRecursiveComparison().isEqualTo(sent);
    }
  }

  @Test
  void theClusterRecordComesBackEqual() {
    var codec = new FrameCodec<>(ClusterRecord.class);
    for (int i = 0; i < 200; i++) {
      var record = (ClusterRecord) arbitrary(ClusterRecord.class);
      assertThat(codec.decode(codec.encode(record))).isEqualTo(record);
    }
  }

  @Test
  void onlyComponentsAreSent() {
    var codec = new FrameCodec<>(Derived.class);
    byte[] frame = codec.encode(new Derived(4, true));
    assertThat(new String(frame, ISO_8859_1)).contains("isOpen").doesNotContain("mpty", "ouble");
    assertThat(codec.decode(frame)).isEqualTo(new Derived(4, true));
  }

  @Test
  void everyFlippedBitAndEveryCutIsNoticed() {
    byte[] frame = CODEC.encode(envelope(new StatusMessage.AskNodeReport(1)));
    for (int bit = 0; bit < 8 * frame.length; bit++) {
      byte[] flipped = frame.clone();
      flipped[bit / 8] ^= (byte) (1 << (bit % 8));
      assertThatThrownBy(() -> CODEC.decode(flipped)).hasMessageMatching(".*(checksum|Tessera).*");
    }
    for (int length = 0; length < frame.length; length++) {
      byte[] cut = Arrays.copyOf(frame, length);
      assertThatThrownBy(() -> CODEC.decode(cut)).isInstanceOf(RuntimeException.class);
    }
  }

  @Test
  void aNullOrAbsentComponentIsRefusedUnlessDeclared() {
    byte[] withNull =
        CODEC.encode(
            envelope(new WriteMessage.Forward(1, null, "key", WriteMessage.ClockReading.NONE)));
    assertThatThrownBy(() -> CODEC.decode(withNull)).hasMessageContaining("body");
    byte[] ofAnotherType = new FrameCodec<>(Member.class).encode(SENDER);
    assertThatThrownBy(() -> CODEC.decode(ofAnotherType)).isInstanceOf(RuntimeException.class);
  }

  @Test
  void aRefusalThatQuotesHalfACharacterStillArrives() {
    var refusal = new WriteOutcome.Refused(Refusal.Code.INVALID_REQUEST, "field \ud83d!");
    Envelope received =
        CODEC.decode(
            CODEC.encode(
                envelope(new WriteMessage.Forwarded(1, refusal, WriteMessage.ClockReading.NONE))));
    assertThat(((WriteMessage.Forwarded) received.message()).outcome())
        .isEqualTo(new WriteOutcome.Refused(Refusal.Code.INVALID_REQUEST, "field \ufffd!"));
  }

  private Object arbitrary(Type type) {
    if (type instanceof ParameterizedType list && list.getRawType() == List.class) {
      Type element = list.getActualTypeArguments()[0];
      return Stream.generate(() -> arbitrary(element)).limit(random.nextInt(3)).toList();
    }
    if (type instanceof ParameterizedType map && map.getRawType() == NavigableMap.class) {
      Type[] types = map.getActualTypeArguments();
      return new TreeMap<>(Map.of(arbitrary(types[0]), arbitrary(types[1])));
    }
    Class<?> kind = (Class<?>) type;
    if (kind == GroupId.class) {
      return pick(GroupId.primaryOf(3).allGroups().toArray());
    } else if (kind.isRecord()) {
      return arbitraryRecord(kind);
    } else if (kind.isEnum()) {
      return pick(kind.getEnumConstants());
    } else if (kind.isSealed()) {
      return arbitrary(pick(kind.getPermittedSubclasses()));
    }
    return switch (kind.getSimpleName()) {
      case "long", "Long" -> random.nextLong() >> random.nextInt(64);
      case "int", "Integer" -> random.nextInt();
      case "boolean", "Boolean" -> random.nextBoolean();
      case "String" -> pick(new String[] {"", "node-1", "Straße 日本 🫖"});
      case "byte[]" ->
          Long.toString(random.nextLong()).repeat(random.nextInt(3)).getBytes(ISO_8859_1);
      case "int[]" -> random.ints(random.nextInt(3)).toArray();
      case "Duration" -> Duration.ofMillis(random.nextInt(1_000_000));
      default -> throw new AssertionError("teach this test to make a " + kind);
    };
  }

  /** Draws again when the record's constructor refuses what was drawn. */
  private Object arbitraryRecord(Class<?> kind) {
    RecordComponent[] components = kind.getRecordComponents();
    Class<?>[] types = Stream.of(components).map(RecordComponent::getType).toArray(Class[]::new);
    for (int tries = 0; tries < 1000; tries++) {
      try {
        Object[] values = Stream.of(components).map(this::arbitraryComponent).toArray();
        return kind.getDeclaredConstructor(types).newInstance(values);
      } catch (InvocationTargetException refused) {
        // Draw again.
      } catch (ReflectiveOperationException e) {
        throw new LinkageError(kind.getName(), e);
      }
    }
    throw new AssertionError("cannot make a " + kind);
  }

  private Object arbitraryComponent(RecordComponent component) {
    boolean nullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
    return nullable && random.nextBoolean() ? null : arbitrary(component.getGenericType());
  }

  private <T> T pick(T[] choices) {
    return choices[random.nextInt(choices.length)];
  }
}

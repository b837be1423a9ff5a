package tessera.store.config;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedParameter;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.dataformat.cbor.CBORMapper;
import tools.jackson.dataformat.cbor.CBORWriteFeature;

/**
 * Records in CBOR, each as a map of its components: how the log holds a {@link Config}, and a frame
 * its message.
 */
public final class NamedMembers {
  private static final CBORMapper CONFIGS =
      builder().enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES).build();

  private NamedMembers() {}

  public static CBORMapper.Builder builder() {
    return CBORMapper.builder()
        .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
        // A refusal may quote half of a surrogate pair from a client's request.
        .enable(CBORWriteFeature.LENIENT_UTF_ENCODING)
        .addModule(new SimpleModule().addDeserializer(byte[].class, new WholeBytes()))
        .annotationIntrospector(new DeclaredNulls());
  }

  public static byte[] encode(Config config) {
    return CONFIGS.writeValueAsBytes(config);
  }

  /** An unknown member is refused, since a node that dropped it would answer unlike the others. */
  public static Config decodeConfig(byte[] bytes) throws IOException {
    try {
      return CONFIGS.readValue(bytes, Config.class);
    } catch (JacksonException unreadable) {
      throw new IOException("a configuration cannot be read", unreadable);
    }
  }

  /** Copies a byte string once. Jackson would copy a long one three times, to bound its memory. */
  private static final class WholeBytes extends ValueDeserializer<byte[]> {
    private static final class Sink extends ByteArrayOutputStream {
      Sink() {
        super(0);
      }

      byte[] take() {
        return count == buf.length ? buf : toByteArray();
      }
    }

    @Override
    public byte[] deserialize(JsonParser parser, DeserializationContext context) {
      Sink sink = new Sink();
      parser.readBinaryValue(sink);
      return sink.take();
    }
  }

  /** Refuses a null or absent component that is not declared nullable, before it can do harm. */
  private static final class DeclaredNulls extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    @Override
    public JsonSetter.Value findSetterInfo(MapperConfig<?> config, Annotated member) {
      if (member instanceof AnnotatedParameter parameter
          && parameter.getDeclaringClass().isRecord()) {
        RecordComponent component =
            parameter.getDeclaringClass().getRecordComponents()[parameter.getIndex()];
        boolean nullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
        return JsonSetter.Value.construct(nullable ? Nulls.SET : Nulls.FAIL, Nulls.FAIL);
      }
      return JsonSetter.Value.empty();
    }
  }
}

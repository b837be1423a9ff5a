package tessera.cli.feed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static javax.xml.XMLConstants.W3C_XML_SCHEMA_INSTANCE_NS_URI;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import tessera.index.Json;
import tessera.index.schema.Attributes;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/**
 * The items of an RSS feed or the entries of an Atom feed, which is how Google Merchant takes
 * products. An element is a member under its local name, and repeated elements are a list.
 */
final class XmlRows implements Rows {
  private static final Set<String> ROWS = Set.of("item", "entry");

  private static final Set<String> TRUE = Set.of("true", "1");
  private static final Set<String> UNITS = Set.of("unit", "units", "uom");
  private static final Pattern CURRENCY_SIGN = Pattern.compile("[A-Z]{0,3}\\p{Sc}");

  private final TextInput text;
  private final Schema schema;
  private final FieldMapping names;
  private final Consumer<String> onDropped;
  private final Map<String, String> unitByField = new HashMap<>();
  private long rowChars;

  XmlRows(TextInput text, Schema schema, FieldMapping names, Consumer<String> onDropped) {
    this.text = text;
    this.schema = schema;
    this.names = names;
    this.onDropped = onDropped;
  }

  /**
   * The encoding that a file declares, if the declaration could be in it. Closes the file.
   *
   * @throws IOException if Java does not know it
   */
  static Optional<Charset> declaredEncoding(InputStream file) throws IOException {
    try (var start = new TextInput(file, ISO_8859_1)) {
      String name =
          XMLInputFactory.newDefaultFactory()
              .createXMLStreamReader(start)
              .getCharacterEncodingScheme();
      return Optional.ofNullable(name)
          .map(Charset::forName)
          .filter(charset -> new String(new byte[] {'<'}, charset).equals("<"));
    } catch (XMLStreamException reportedWhenRead) {
      return Optional.empty();
    } catch (IllegalArgumentException unknown) {
      throw new IOException("line 1 declares an unknown encoding: give --encoding", unknown);
    }
  }

  @Override
  public void readInto(Sink sink) throws IOException {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    // The JDK counts each &amp; of the whole file towards these limits.
    factory.setProperty("jdk.xml.maxGeneralEntitySizeLimit", 0);
    factory.setProperty("jdk.xml.totalEntitySizeLimit", 0);
    factory.setProperty("jdk.xml.maxElementDepth", Json.MAX_DEPTH);
    boolean hasRows = false;
    try {
      for (XMLStreamReader xml = factory.createXMLStreamReader(ExternalDtd.hiddenIn(text));
          xml.hasNext(); ) {
        text.startRow();
        if (xml.next() == XMLStreamConstants.DTD) {
          ExternalDtd.requireHidden(xml.getText());
        } else if (xml.isStartElement()
            && ROWS.contains(xml.getLocalName().toLowerCase(Locale.ROOT))) {
          hasRows = true;
          rowChars = 0;
          int line = xml.getLocation().getLineNumber();
          JsonNode item = element(xml, 0);
          sink.accept(new Row(line, rowChars, () -> members(item)));
        }
      }
    } catch (XMLStreamException e) {
      String cause = String.valueOf(e.getMessage()).replaceFirst("(?s)^ParseError.*?Message: ", "");
      String where =
          e.getLocation() == null ? "the file" : "line " + e.getLocation().getLineNumber();
      throw new IOException(where + " is not valid XML, or needs an --encoding: " + cause);
    }
    if (!hasRows) {
      throw new IOException("the file has no <item> or <entry>: only RSS and Atom feeds are read");
    }
  }

  /** XML has no null of its own, so its text is as doubtful as a table's. */
  private ObjectNode members(JsonNode item) {
    ObjectNode members = names.byField(item);
    members.forEachEntry(
        (name, value) ->
            schema
                .field(name)
                .or(() -> Attributes.resolve(name, schema))
                .ifPresent(
                    field -> JsonValues.forEachText(value, own -> requireSound(own, name, field))));
    return members;
  }

  private void requireSound(String value, String name, Field field) {
    if (!names.hasNulls()) {
      Cells.requireValue(value, name, field);
    }
    if (names.checksCodesIn(field) && Cells.isDamagedCode(value)) {
      throw Cells.damagedCode(name, value);
    }
  }

  /** Its text, or if it has none, its attributes and the elements in it, or a null for nil. */
  private JsonNode element(XMLStreamReader xml, int depth) throws XMLStreamException, IOException {
    var children = new Children();
    ObjectNode members = children.members;
    String nil = xml.getAttributeValue(W3C_XML_SCHEMA_INSTANCE_NS_URI, "nil");
    for (int i = 0; i < xml.getAttributeCount(); i++) {
      if (W3C_XML_SCHEMA_INSTANCE_NS_URI.equals(xml.getAttributeNamespace(i))) {
        continue; // These speak of the element, and are no part of its value.
      }
      children.add(
          "@" + xml.getAttributeNamespace(i),
          xml.getAttributeLocalName(i),
          StringNode.valueOf(xml.getAttributeValue(i)));
    }
    var characters = new StringBuilder();
    boolean hasElements = false;
    while (xml.next() != XMLStreamConstants.END_ELEMENT) {
      if (xml.isStartElement()) {
        hasElements = true;
        children.add(xml.getName().getNamespaceURI(), xml.getLocalName(), element(xml, depth + 1));
      } else if (xml.isCharacters()) {
        characters.append(xml.getText());
      }
    }
    rowChars += characters.length() + xml.getLocalName().length();
    String own = characters.toString().strip();
    if (hasElements && !own.isEmpty()) {
      throw new XMLStreamException(
          "<" + xml.getLocalName() + "> mixes text and markup: put it in CDATA", xml.getLocation());
    }
    if (own.isEmpty() && !hasElements && nil != null && TRUE.contains(nil.strip())) {
      return members.nullNode();
    }
    return own.isEmpty() ? members : StringNode.valueOf(qualified(own, members, xml, depth));
  }

  /** An element's text, with what its attributes say of a number. The others are dropped. */
  private String qualified(String own, ObjectNode attributes, XMLStreamReader xml, int depth)
      throws IOException {
    String field = depth == 1 ? names.fieldOf(xml.getLocalName()) : "";
    boolean isNumber = schema.field(field).filter(each -> each.type().isNumeric()).isPresent();
    String qualified = own;
    boolean hasUnit = false;
    int line = xml.getLocation().getLineNumber();
    for (Map.Entry<String, JsonNode> attribute : attributes.properties()) {
      String name = attribute.getKey().toLowerCase(Locale.ROOT);
      String value = JsonValues.text(attribute.getValue()).strip();
      if (isNumber && (name.contains("currency") || name.equals("cur") || name.equals("ccy"))) {
        String code = value.toUpperCase(Locale.ROOT);
        if (!code.isEmpty() && !Currencies.isName(ParsedNumber.folded(value))) {
          // That is no number, so its row is rejected.
          qualified = own + " in the currency " + value;
        } else if (!own.contains(value)) {
          qualified = withoutSignsOf(code, own) + " " + value;
        }
        continue;
      }
      if (isNumber && UNITS.contains(name)) {
        hasUnit = true;
        requireOneUnit(field, value, line);
      }
      onDropped.accept(xml.getLocalName() + "@" + attribute.getKey());
    }
    if (isNumber && !hasUnit && !names.isNull(own)) {
      requireOneUnit(field, "", line);
    }
    return qualified;
  }

  /** Another currency's sign stays, so that the row is rejected. */
  private static String withoutSignsOf(String code, String price) {
    return CURRENCY_SIGN
        .matcher(price)
        .replaceAll(sign -> CurrencySigns.isSignOf(code, sign.group()) ? "" : "$0");
  }

  private static String described(String unit) {
    return unit.isEmpty() ? "no unit" : Json.excerpt(unit);
  }

  private void requireOneUnit(String field, String unit, int line) throws IOException {
    String first = unitByField.computeIfAbsent(field, _ -> unit);
    if (!first.equalsIgnoreCase(unit)) {
      throw new IOException(
          "line %d has %s in %s, and an earlier line in %s: convert them to one unit"
              .formatted(line, field, described(unit), described(first)));
    }
  }

  /**
   * An element's attributes and elements. Repeats within a namespace are a list. What another
   * namespace only says again, as {@code g:title} does beside {@code title}, is kept once.
   */
  private static final class Children {
    private record Child(String name, JsonNode value) {}

    private record Origin(String namespace, Child child) {}

    final ObjectNode members = JsonNodeFactory.instance.objectNode();
    private final Map<Origin, Integer> met = new HashMap<>();
    private final Map<Child, Integer> kept = new HashMap<>();

    void add(String namespace, String name, JsonNode value) {
      var child = new Child(name, value);
      int count = met.merge(new Origin(namespace, child), 1, Integer::sum);
      if ((value.isObject() && value.isEmpty()) || count <= kept.getOrDefault(child, 0)) {
        return;
      }
      kept.put(child, count);
      JsonNode earlier = members.get(name);
      switch (earlier) {
        case null -> members.set(name, value);
        case ArrayNode list -> list.add(value);
        default -> members.putArray(name).add(earlier).add(value);
      }
    }
  }
}

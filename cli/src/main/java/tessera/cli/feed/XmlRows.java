package tessera.cli.feed;

import java.io.IOException;
import java.util.Set;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import tessera.index.Json;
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

  private final Text text;
  private final Names names;
  private long rowChars;

  XmlRows(Text text, Names names) {
    this.text = text;
    this.names = names;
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
      for (XMLStreamReader xml = factory.createXMLStreamReader(text); xml.hasNext(); ) {
        text.startRow();
        if (xml.next() == XMLStreamConstants.START_ELEMENT && ROWS.contains(xml.getLocalName())) {
          hasRows = true;
          rowChars = 0;
          int line = xml.getLocation().getLineNumber();
          JsonNode item = element(xml);
          sink.accept(new Row(line, rowChars, () -> names.byField(item)));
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

  /** Its text, or if it has none, its attributes and the elements in it. */
  private JsonNode element(XMLStreamReader xml) throws XMLStreamException {
    ObjectNode members = JsonNodeFactory.instance.objectNode();
    for (int i = 0; i < xml.getAttributeCount(); i++) {
      add(members, xml.getAttributeLocalName(i), StringNode.valueOf(xml.getAttributeValue(i)));
    }
    var characters = new StringBuilder();
    boolean hasElements = false;
    while (xml.next() != XMLStreamConstants.END_ELEMENT) {
      if (xml.isStartElement()) {
        hasElements = true;
        add(members, xml.getLocalName(), element(xml));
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
    return own.isEmpty() ? members : StringNode.valueOf(own);
  }

  private static void add(ObjectNode members, String name, JsonNode value) {
    JsonNode earlier = members.get(name);
    if ((value.isObject() && value.isEmpty()) || value.equals(earlier)) {
      return;
    }
    switch (earlier) {
      case null -> members.set(name, value);
      case ArrayNode list -> list.add(value);
      default -> members.putArray(name).add(earlier).add(value);
    }
  }
}

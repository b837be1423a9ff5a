package tessera.index.text;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.jsoup.nodes.DataNode;
import org.jsoup.nodes.Element;
import org.jsoup.nodes.Entities;
import org.jsoup.nodes.Node;
import org.jsoup.nodes.TextNode;
import org.jsoup.parser.Parser;
import org.jsoup.parser.StreamParser;
import org.jsoup.select.NodeFilter;

/** Leaves of a seller's HTML what a browser would show, by the parser of the HTML standard. */
final class Html {
  /** Text with none of these is taken as it is, so that {@code Shirt <XL>} keeps its size. */
  private static final Pattern SIGN =
      Pattern.compile(
          "</[a-z]|<(?:w?br|p|li|[ou]l|h[1-6r]|t[dr]|img|div|span|font|strong)[\\s/>]|<!--"
              + "|<[a-z]{1,16}\\s{1,8}(?:href|src|class|style|id)="
              + "|&#x?\\p{XDigit}{1,32};|&(\\w{1,32});",
          Pattern.CASE_INSENSITIVE);

  private static final Set<String> UNSHOWN =
      names("script style template title iframe noembed noframes datalist rp");

  /** Text does not run on into or out of these. Any other element, known or not, is inline. */
  private static final Set<String> APART =
      names(
          """
          address article aside audio blockquote br button canvas caption center dd details dialog
          dir div dl dt embed fieldset figcaption figure footer form h1 h2 h3 h4 h5 h6 header hgroup
          hr iframe img input legend li listing main marquee menu nav object ol optgroup option p
          plaintext pre q rt search section select summary svg table tbody td text textarea tfoot th
          thead tr ul video xmp\
          """);

  /** The parser also reports misnested blocks that it goes on to fill, so the latest stay whole. */
  private static final int RECENT_BLOCKS = 1_000;

  private final Deque<Element> recentBlocks = new ArrayDeque<>();

  /** The copies of a tag share the string of its style, which may be long. */
  private final IdentityHashMap<String, Display> styles = new IdentityHashMap<>();

  private Html() {}

  /** Takes and gives UTF-8. */
  static BytesRef strip(BytesRef text) {
    if (!Markup.mayBeIn(text)) {
      return text;
    }
    String html = text.utf8ToString();
    boolean isHtml =
        SIGN.matcher(html)
            .results()
            .anyMatch(sign -> sign.group(1) == null || Entities.isNamedEntity(sign.group(1)));
    // Only a space ends a stretch, and short stretches are the quick ones.
    return isHtml ? new BytesRef(new Html().shown(html).replace('\n', ' ')) : text;
  }

  /**
   * The standard opens unclosed tags again in each block, so a tree can be far larger than its
   * text. Each block is therefore reduced to its text soon after it is complete.
   */
  private String shown(String html) {
    try (StreamParser parser = new StreamParser(Parser.htmlParser())) {
      parser.parseFragment(html, new Element("body"), "").stream().forEach(this::reduce);
      StringBuilder shown = new StringBuilder();
      parser.completeFragment().forEach(node -> shown.append(shown(node)));
      return shown.toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * A tag that is opened again is copied with its attributes, so it keeps only the one that counts.
   */
  private void reduce(Element element) {
    if (element.attributesSize() > 0) {
      Display display = displayOf(element);
      element.clearAttributes().attr("style", display.style);
    }
    if (APART.contains(element.normalName()) && element.firstElementChild() != null) {
      recentBlocks.addLast(element);
    }
    if (recentBlocks.size() > RECENT_BLOCKS) {
      Element block = recentBlocks.removeFirst();
      if (!isWithin(element, block)) {
        String text = shown(block);
        block.empty().appendChild(new TextNode(text));
      }
    }
  }

  private static boolean isWithin(Element element, Element block) {
    return Stream.iterate(element, Objects::nonNull, Element::parent).anyMatch(block::equals);
  }

  private String shown(Node root) {
    StringBuilder shown = new StringBuilder();
    root.filter(
        new NodeFilter() {
          @Override
          public FilterResult head(Node node, int depth) {
            if (node instanceof TextNode text) {
              shown.append(text.getWholeText());
            } else if (node instanceof DataNode text) {
              shown.append(text.getWholeData());
            }
            return node instanceof Element element && displayOf(element) == Display.NONE
                ? FilterResult.SKIP_ENTIRELY
                : tail(node, depth);
          }

          @Override
          public FilterResult tail(Node node, int depth) {
            if (node instanceof Element element && isApart(element)) {
              shown.append(' ');
            }
            return FilterResult.CONTINUE;
          }
        });
    return shown.toString();
  }

  private boolean isApart(Element element) {
    Element parent = element.parent();
    return (parent != null && displayOf(parent) == Display.FLEX)
        || switch (displayOf(element)) {
          case USUAL -> APART.contains(element.normalName());
          case INLINE -> element.tag().isEmpty() && APART.contains(element.normalName());
          case NONE -> false;
          case BLOCK, FLEX, OUT_OF_LINE -> true;
        };
  }

  private Display displayOf(Element element) {
    if (UNSHOWN.contains(element.normalName())) {
      return Display.NONE;
    }
    Display own =
        element.hasAttr("style")
            ? styles.computeIfAbsent(element.attr("style"), Display::of)
            : Display.USUAL;
    boolean isUndeclared = own == Display.USUAL || own == Display.OUT_OF_LINE;
    return isUndeclared && element.hasAttr("hidden") ? Display.NONE : own;
  }

  private static Set<String> names(String list) {
    return Set.of(list.split("\\s+", -1));
  }
}

package tessera.index.text;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.jsoup.nodes.DataNode;
import org.jsoup.nodes.Element;
import org.jsoup.nodes.Entities;
import org.jsoup.nodes.Node;
import org.jsoup.nodes.Range;
import org.jsoup.nodes.TextNode;
import org.jsoup.parser.Parser;
import org.jsoup.parser.StreamParser;
import org.jsoup.select.NodeFilter;
import org.jspecify.annotations.Nullable;

/** Leaves of a seller's HTML what a browser would show, by the parser of the HTML standard. */
final class Html {
  private static final Pattern TAG =
      Pattern.compile(
          "</[a-z]|<(?:w?br|p|li|[ou]l|h[1-6r]|t[dr]|img|div|span|font|strong)[\\s/>]|<!--"
              + "|<[a-z]{1,16}\\s{1,8}(?:href|src|class|style|id)=",
          Pattern.CASE_INSENSITIVE);

  /** Text with none of these is taken as it is, so that {@code Shirt <XL>} keeps its size. */
  private static final Pattern SIGN =
      Pattern.compile(TAG + "|&#x?\\p{XDigit}{1,32};|&(\\w{1,32});", Pattern.CASE_INSENSITIVE);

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

  /** What follows in a longer superscript is ordinary text, as after a tag that was left open. */
  private static final int MAX_RAISED_CHARS = 12;

  /** A number with a unit is no footnote, so it is ordinary text too. */
  private static final Pattern QUANTITY =
      Pattern.compile("\\h*+\\(?\\d++(?:[.,]\\d++\\h?|\\h)\\p{L}");

  private static final String CDATA = "<![CDATA[";
  private static final Pattern ENTITY = Pattern.compile("&#?\\w++;?");

  private final Deque<Element> recentBlocks = new ArrayDeque<>();

  /** The copies of a tag share the string of its style, which may be long. */
  private final IdentityHashMap<String, CssDisplay> styles = new IdentityHashMap<>();

  private final IdentityHashMap<String, CssRaising> raisingStyles = new IdentityHashMap<>();
  private final Map<String, String> entities = new HashMap<>();
  private final TextPassage html;

  /** Whether a superscript is told from other text. */
  private final boolean raises;

  private Html(TextPassage html, boolean raises) {
    this.html = html;
    this.raises = raises;
  }

  static boolean isIn(String text) {
    return (text.indexOf('<') >= 0 || (text.indexOf('&') >= 0 && text.indexOf(';') >= 0))
        && SIGN.matcher(text)
            .results()
            .anyMatch(sign -> sign.group(1) == null || Entities.isNamedEntity(sign.group(1)));
  }

  static boolean hasTag(String text) {
    return text.indexOf('<') >= 0 && TAG.matcher(text).find();
  }

  /** Takes and gives UTF-8. */
  static BytesRef strip(BytesRef text, boolean raises) {
    if (!Markup.mayBeIn(text)) {
      return text;
    }
    String html = text.utf8ToString();
    return isIn(html) ? new BytesRef(new Html(TextPassage.of(html), raises).shown()) : text;
  }

  /** The same for a traced text, which must be short, since its whole tree is kept. */
  static TextPassage trace(TextPassage html, boolean raises) {
    Parser parser = Parser.htmlParser().setTrackPosition(true);
    return new Html(html, raises)
        .shown(parser.parseFragmentInput(html.text, new Element("body"), ""));
  }

  /**
   * The standard opens unclosed tags again in each block, so a tree can be far larger than its
   * text. Each block is therefore reduced to its text soon after it is complete.
   */
  private String shown() {
    try (StreamParser parser = new StreamParser(Parser.htmlParser())) {
      parser.parseFragment(html.text, new Element("body"), "").stream().forEach(this::reduce);
      return shown(parser.completeFragment()).text;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A tag that is opened again is copied with its attributes, so it keeps only what counts. */
  private void reduce(Element element) {
    if (element.attributesSize() > 0) {
      String style = displayOf(element).style;
      style = hasRaisingStyle(element) ? style + ";vertical-align:super" : style;
      element.clearAttributes().attr("style", style);
    }
    if (APART.contains(element.normalName()) && element.firstElementChild() != null) {
      recentBlocks.addLast(element);
    }
    if (recentBlocks.size() > RECENT_BLOCKS) {
      Element block = recentBlocks.removeFirst();
      if (!isWithin(element, block)) {
        String text = shown(List.of(block)).text;
        block.empty().appendChild(new TextNode(text));
      }
    }
  }

  private static boolean isWithin(Element element, Element block) {
    return Stream.iterate(element, Objects::nonNull, Element::parent).anyMatch(block::equals);
  }

  private TextPassage shown(List<Node> roots) {
    Renderer renderer = new Renderer();
    roots.forEach(root -> root.filter(renderer));
    return renderer.shown.build();
  }

  private final class Renderer implements NodeFilter {
    final TextPassage.Builder shown = html.rewrite();
    private @Nullable Element superscript;

    /** Those that were too long to be marks, and have another within them. */
    private final Set<Node> overlong = new HashSet<>();

    private int raisedChars;
    private int lastRaised;

    @Override
    public FilterResult head(Node node, int depth) {
      if (node instanceof TextNode text) {
        addText(text.getWholeText(), node);
      } else if (node instanceof DataNode text) {
        addText(text.getWholeData(), node);
      } else if (node instanceof Element element) {
        if (displayOf(element) == CssDisplay.NONE) {
          return FilterResult.SKIP_ENTIRELY;
        }
        if (isApart(element)) {
          shown.add(" ", 0, 0);
        }
        if ((superscript == null || raisedChars > MAX_RAISED_CHARS)
            && raises
            && (element.nameIs("sup") || hasRaisingStyle(element))) {
          if (superscript != null) {
            overlong.add(superscript);
          }
          superscript = element;
          raisedChars = 0;
          lastRaised = 0;
        }
      }
      return FilterResult.CONTINUE;
    }

    @Override
    public FilterResult tail(Node node, int depth) {
      boolean endsSuperscript = node.equals(superscript);
      if ((node instanceof Element element && isApart(element))
          || overlong.contains(node)
          || (endsSuperscript && raisedChars > MAX_RAISED_CHARS)) {
        shown.add(" ", 0, 0);
      }
      superscript = endsSuperscript ? null : superscript;
      return FilterResult.CONTINUE;
    }

    private void addText(String text, Node node) {
      if (superscript != null && raisedChars <= MAX_RAISED_CHARS) {
        boolean isQuantity = raisedChars == 0 && QUANTITY.matcher(text).lookingAt();
        raisedChars += isQuantity ? MAX_RAISED_CHARS + 1 : text.length();
        shown.add(raisedChars > MAX_RAISED_CHARS ? " " : "", 0, 0);
      }
      boolean isTraced = html.isTraced() && node.sourceRange().isTracked();
      add(text.substring(isTraced ? addFrom(node.sourceRange(), text) : 0), 0, 0);
    }

    /** Adds each character of a node's text with its place in the source. Returns how many. */
    private int addFrom(Range source, String text) {
      int done = 0;
      int at = source.startPos();
      at += html.text.startsWith(CDATA, at) && !text.startsWith(CDATA) ? CDATA.length() : 0;
      for (int next;
          at < Math.min(source.endPos(), html.text.length()) && done < text.length();
          at = next) {
        next = html.text.offsetByCodePoints(at, 1);
        String meant = html.text.substring(at, next);
        Matcher entity =
            meant.equals("&") ? ENTITY.matcher(html.text).region(at, html.text.length()) : null;
        if (entity != null && entity.lookingAt()) {
          String read =
              entities.computeIfAbsent(
                  entity.group(), name -> Parser.unescapeEntities(name, false));
          // Without its semicolon, an entity may run on into plain letters.
          int plain = 0;
          while (plain + 1 < read.length()
              && read.charAt(read.length() - plain - 1)
                  == html.text.charAt(entity.end() - plain - 1)) {
            plain++;
          }
          if (text.startsWith(read, done)) {
            meant = read.substring(0, read.length() - plain);
            next = entity.end() - plain;
          }
        }
        meant =
            meant.equals("\r") && text.charAt(done) == '\n' && !html.text.startsWith("\n", next)
                ? "\n"
                : meant;
        if (text.startsWith(meant, done)) {
          add(meant, at, next);
          done += meant.length();
        }
      }
      return done;
    }

    private void add(String text, int from, int to) {
      // Only a space ends a stretch, and short stretches are the quick ones.
      String spaced = text.replace('\n', ' ');
      if (superscript == null || raisedChars > MAX_RAISED_CHARS) {
        shown.add(spaced, from, to);
      } else {
        spaced.codePoints().forEach(c -> addRaised(c, from, to));
      }
    }

    /** The footnotes "1, 2" are one mark. After a space the second would stand as a number. */
    private void addRaised(int c, int from, int to) {
      String raised = RaisedMarks.raised(c);
      if (lastRaised != ',' || !raised.isBlank()) {
        shown.add(raised, from, to);
        lastRaised = c;
      }
    }
  }

  private boolean isApart(Element element) {
    Element parent = element.parent();
    return (parent != null && displayOf(parent) == CssDisplay.FLEX)
        || switch (displayOf(element)) {
          case USUAL -> APART.contains(element.normalName());
          case INLINE -> element.tag().isEmpty() && APART.contains(element.normalName());
          case NONE -> false;
          case BLOCK, FLEX, OUT_OF_LINE -> true;
        };
  }

  private boolean hasRaisingStyle(Element element) {
    return raises
        && element.hasAttr("style")
        && raisingStyles.computeIfAbsent(element.attr("style"), CssRaising::of).raises(element);
  }

  private CssDisplay displayOf(Element element) {
    if (UNSHOWN.contains(element.normalName())) {
      return CssDisplay.NONE;
    }
    CssDisplay own =
        element.hasAttr("style")
            ? styles.computeIfAbsent(element.attr("style"), CssDisplay::of)
            : CssDisplay.USUAL;
    boolean isUndeclared = own == CssDisplay.USUAL || own == CssDisplay.OUT_OF_LINE;
    return isUndeclared && element.hasAttr("hidden") ? CssDisplay.NONE : own;
  }

  private static Set<String> names(String list) {
    return Set.of(list.split("\\s+", -1));
  }
}

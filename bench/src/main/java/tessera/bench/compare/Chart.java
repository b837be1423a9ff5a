package tessera.bench.compare;

import java.util.List;
import java.util.Locale;
import java.util.function.DoubleFunction;
import java.util.function.ToDoubleFunction;

/** Draws one page of line charts, as SVG. All axes start at zero. */
final class Chart {
  private static final int COLUMNS = 2;
  private static final int CELL_WIDTH = 480;
  private static final int CELL_HEIGHT = 200;
  private static final int WIDTH = 400;
  private static final int HEIGHT = 140;
  private static final int MARGIN = 60;
  private static final int MOST_MARKED_POINTS = 12;
  private static final List<String> COLOURS = List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7");

  record Point(double x, double y) {}

  /** Points with no finite value are left out. */
  record Line(String name, List<Point> points) {
    Line {
      points = points.stream().filter(point -> Double.isFinite(point.y)).toList();
    }
  }

  record Panel(String title, List<Line> lines) {
    double peak(ToDoubleFunction<Point> axis) {
      return lines.stream().flatMap(line -> line.points.stream()).mapToDouble(axis).max().orElse(0);
    }
  }

  private final List<String> names;
  private final DoubleFunction<String> xLabel;
  private final StringBuilder svg = new StringBuilder();

  /** Lines of one name have one colour. */
  Chart(List<String> names, DoubleFunction<String> xLabel) {
    this.names = names;
    this.xLabel = xLabel;
  }

  /** Leaves out the panels that show nothing. */
  String svg(String heading, List<Panel> all) {
    List<Panel> panels = all.stream().filter(panel -> panel.peak(Point::y) > 0).toList();
    double right = panels.stream().mapToDouble(panel -> panel.peak(Point::x)).max().orElse(0);
    int height = MARGIN + CELL_HEIGHT * Math.ceilDiv(panels.size(), COLUMNS);
    svg.append("<svg xmlns='http://www.w3.org/2000/svg' font-family='sans-serif' font-size='12'")
        .append(" viewBox='0 0 %d %d'>\n".formatted(COLUMNS * CELL_WIDTH, height))
        .append("<rect width='100%' height='100%' fill='white'/>\n");
    text(MARGIN, 18, "start", "black", heading);
    for (String name : names) {
      text(MARGIN + 120 * names.indexOf(name), 36, "start", colour(name), name);
    }
    for (int i = 0; i < panels.size(); i++) {
      int left = MARGIN + CELL_WIDTH * (i % COLUMNS);
      int top = MARGIN + 10 + CELL_HEIGHT * (i / COLUMNS);
      svg.append("<g transform='translate(%d %d)'>\n".formatted(left, top));
      draw(panels.get(i), new Point(right, panels.get(i).peak(Point::y)));
      svg.append("</g>\n");
    }
    return svg.append("</svg>\n").toString();
  }

  private void draw(Panel panel, Point corner) {
    text(0, -8, "start", "black", panel.title);
    for (double share : new double[] {0, 0.5, 1}) {
      int y = (int) (HEIGHT * (1 - share));
      svg.append("<path d='M0 %dh%d' stroke='#ddd'/>\n".formatted(y, WIDTH));
      text(-6, y + 4, "end", "#555", Table.number(corner.y * share));
      text((int) (WIDTH * share), HEIGHT + 16, "middle", "#555", xLabel.apply(corner.x * share));
    }
    panel.lines.forEach(line -> draw(line, corner));
  }

  private void draw(Line line, Point corner) {
    List<Point> placed =
        line.points.stream()
            .map(point -> new Point(WIDTH * point.x / corner.x, HEIGHT * (1 - point.y / corner.y)))
            .toList();
    svg.append(
        "<polyline fill='none' opacity='.8' stroke='%s' points='".formatted(colour(line.name)));
    placed.forEach(point -> svg.append(String.format(Locale.ROOT, "%.1f,%.1f ", point.x, point.y)));
    svg.append("'/>\n");
    if (placed.size() <= MOST_MARKED_POINTS) {
      for (Point point : placed) {
        svg.append(
            String.format(
                Locale.ROOT,
                "<circle cx='%.1f' cy='%.1f' r='3' fill='%s'/>\n",
                point.x,
                point.y,
                colour(line.name)));
      }
    }
  }

  private String colour(String name) {
    return COLOURS.get(names.indexOf(name) % COLOURS.size());
  }

  private void text(int x, int y, String anchor, String colour, String words) {
    String escaped = words.replace("&", "&amp;").replace("<", "&lt;");
    svg.append(
        "<text x='%d' y='%d' text-anchor='%s' fill='%s'>%s</text>\n"
            .formatted(x, y, anchor, colour, escaped));
  }
}

package tideline.lab.rig.report;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** A plot of lines and dots on linear axes from zero, as self-contained SVG. */
final class Chart {
    record Point(double x, double y) {}

    private record Series(String label, List<Point> points, boolean joined) {}

    private static final int WIDTH = 560;
    private static final int HEIGHT = 320;
    private static final int LEFT = 56;
    private static final int RIGHT = WIDTH - 20;
    private static final int TOP = 52;
    private static final int BOTTOM = HEIGHT - 44;
    private static final List<String> COLOURS = List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00");

    private final String title;
    private final String xLabel;
    private final List<Series> series = new ArrayList<>();

    Chart(String title, String xLabel) {
        this.title = title;
        this.xLabel = xLabel;
    }

    /** Series without a label are the background: thin, grey and left out of the legend. */
    Chart line(String label, List<Point> points) {
        series.add(new Series(label, points, true));
        return this;
    }

    Chart dots(String label, List<Point> points) {
        series.add(new Series(label, points, false));
        return this;
    }

    boolean isEmpty() {
        return series.stream().allMatch(each -> each.points().isEmpty());
    }

    String svg() {
        Axis x = axis(Point::x, LEFT, RIGHT);
        Axis y = axis(Point::y, BOTTOM, TOP);
        StringBuilder svg = new StringBuilder();
        svg.append(
                "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='12'>"
                        .formatted(WIDTH, HEIGHT));
        svg.append("<rect width='100%' height='100%' fill='white'/>");
        svg.append(text(LEFT, 18, "font-weight='bold' font-size='14'", title));
        svg.append(text((LEFT + RIGHT) / 2, HEIGHT - 8, "text-anchor='middle'", xLabel));
        for (double value : x.marks()) {
            svg.append(text(x.place(value), BOTTOM + 16, "text-anchor='middle'", plain(value)));
        }
        for (double value : y.marks()) {
            svg.append("<path d='M%d %dH%d' stroke='#ddd'/>".formatted(LEFT, y.place(value), RIGHT));
            svg.append(text(LEFT - 6, y.place(value) + 4, "text-anchor='end'", plain(value)));
        }
        int labelled = 0;
        int legendAt = LEFT;
        for (Series each : series) {
            String colour = each.label().isEmpty() ? "#aaa" : COLOURS.get(labelled++ % COLOURS.size());
            if (!each.label().isEmpty() && !each.points().isEmpty()) {
                svg.append(text(legendAt, 38, "fill='" + colour + "'", "&#9679; " + each.label()));
                legendAt += 28 + 7 * each.label().length();
            }
            svg.append(path(each, colour, x, y));
        }
        return svg.append("</svg>\n").toString();
    }

    /** A dot is a line of no length with round ends. */
    private static String path(Series series, String colour, Axis x, Axis y) {
        String steps = series.points().stream()
                .map(point -> x.place(point.x()) + " " + y.place(point.y()) + (series.joined() ? "" : "h0"))
                .collect(joining(series.joined() ? "L" : "M"));
        int width = !series.joined() ? 5 : series.label().isEmpty() ? 1 : 2;
        return steps.isEmpty()
                ? ""
                : "<path d='M%s' fill='none' stroke='%s' stroke-width='%d' stroke-linecap='round' opacity='.7'/>"
                        .formatted(steps, colour, width);
    }

    private Axis axis(ToDoubleFunction<Point> value, int fromPixel, int toPixel) {
        double max = series.stream()
                .flatMap(each -> each.points().stream())
                .mapToDouble(value)
                .filter(v -> v > 0)
                .max()
                .orElse(1);
        double power = Math.pow(10, Math.floor(Math.log10(max)));
        double step = power * (max / power <= 1.2 ? 0.2 : max / power <= 3 ? 0.5 : max / power <= 6 ? 1 : 2);
        return new Axis(step, (int) Math.ceil(max / step), fromPixel, toPixel);
    }

    private record Axis(double step, int steps, int fromPixel, int toPixel) {
        int place(double value) {
            return fromPixel + (int) Math.round((toPixel - fromPixel) * value / (step * steps));
        }

        double[] marks() {
            return IntStream.rangeClosed(0, steps).mapToDouble(i -> i * step).toArray();
        }
    }

    private static String text(int x, int y, String attributes, String text) {
        return "<text x='%d' y='%d' %s>%s</text>".formatted(x, y, attributes, text);
    }

    static String plain(double value) {
        return new BigDecimal(value)
                .round(new MathContext(3))
                .stripTrailingZeros()
                .toPlainString();
    }
}

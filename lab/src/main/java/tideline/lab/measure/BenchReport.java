package tideline.lab.measure;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.math.MathContext;

/** A benchmark's figures, printed as one line of JSON in the order in which they were put. */
public final class BenchReport {
    private static final MathContext SIGNIFICANT = new MathContext(3);

    private final ObjectNode figures;

    public BenchReport() {
        this(JsonNodeFactory.instance.objectNode());
    }

    private BenchReport(ObjectNode figures) {
        this.figures = figures;
    }

    /** Figures of their own, under one name. */
    public BenchReport section(String name) {
        return new BenchReport(figures.putObject(name));
    }

    /** One more in a series of sections. */
    public BenchReport appendSection(String name) {
        return new BenchReport(figures.withArrayProperty(name).addObject());
    }

    public BenchReport put(String name, String value) {
        figures.put(name, value);
        return this;
    }

    public BenchReport put(String name, boolean value) {
        figures.put(name, value);
        return this;
    }

    public BenchReport put(String name, long value) {
        figures.put(name, value);
        return this;
    }

    /** No run repeats to more than three digits, so no more are shown of a fraction. */
    public BenchReport put(String name, double value) {
        if (Math.abs(value) >= 100) {
            return put(name, Math.round(value));
        }
        figures.put(name, Double.isNaN(value) ? null : new BigDecimal(value, SIGNIFICANT).doubleValue());
        return this;
    }

    /** Adds to a series. */
    public BenchReport append(String name, long value) {
        figures.withArrayProperty(name).add(value);
        return this;
    }

    @Override
    public String toString() {
        return figures.toString();
    }
}

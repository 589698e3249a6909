package tideline.server.api.admin;

/** Metrics in Prometheus's text format. Every name gets the prefix {@code tideline_}. */
final class Exposition {
    static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private final StringBuilder text = new StringBuilder();

    void gauge(String name, String help, Number value) {
        family(name, "gauge", help);
        sample(name, value);
    }

    void counter(String name, String help, Number value) {
        family(name, "counter", help);
        sample(name, value);
    }

    void family(String name, String type, String help) {
        text.append("# HELP tideline_" + name + " " + help + "\n# TYPE tideline_" + name + " " + type + "\n");
    }

    void sample(String name, Number value) {
        text.append("tideline_" + name + " " + value + "\n");
    }

    void sample(String name, String label, String labelValue, Number value) {
        String escaped = labelValue.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n");
        sample(name + "{" + label + "=\"" + escaped + "\"}", value);
    }

    @Override
    public String toString() {
        return text.toString();
    }
}

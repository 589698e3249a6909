package tideline.server.api.admin;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.Map;
import java.util.function.Function;
import tideline.server.http.Response;

/** The figures of one scrape, most of which are read off a status and so need no registry. */
final class Scrape {
    static final String PREFIX = "tideline_";

    private final MetricSnapshots.Builder metrics = MetricSnapshots.builder();

    void add(MetricSnapshot metric) {
        metrics.metricSnapshot(metric);
    }

    /** Prometheus adds {@code _total} to the name. */
    void counter(String name, String help, Number value) {
        add(CounterSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(CounterDataPointSnapshot.builder()
                        .value(value.doubleValue())
                        .build())
                .build());
    }

    void gauge(String name, String help, Number value) {
        add(GaugeSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(point(Labels.EMPTY, value))
                .build());
    }

    /** One series for each key of the map, which is its value of the label. */
    <T> void gauges(String name, String help, String label, Map<?, T> series, Function<T, Number> value) {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name(PREFIX + name).help(help);
        series.forEach((key, each) -> gauge.dataPoint(point(Labels.of(label, key.toString()), value.apply(each))));
        add(gauge.build());
    }

    Response toResponse() {
        return Response.of(
                200,
                PrometheusTextFormatWriter.CONTENT_TYPE,
                out -> PrometheusTextFormatWriter.create().write(out, metrics.build()));
    }

    private static GaugeDataPointSnapshot point(Labels labels, Number value) {
        return GaugeDataPointSnapshot.builder()
                .labels(labels)
                .value(value.doubleValue())
                .build();
    }
}

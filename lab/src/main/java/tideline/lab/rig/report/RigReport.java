package tideline.lab.rig.report;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import tideline.lab.rig.check.Finding;
import tideline.lab.rig.history.History;

/** The outcome of a run: a page that needs nothing from outside, its plots as files of their own, and its figures. */
public final class RigReport {
    private final History history;
    private final Summary summary;
    private final Map<String, Chart> charts;

    public RigReport(History history) {
        List<TrainReturn> returns = TrainReturn.allIn(history);
        this.history = history;
        this.summary = new SummaryBuilder(history, returns).summary();
        this.charts = new Plots(history, returns).all();
    }

    public Summary summary() {
        return summary;
    }

    /** Returns the page. */
    public Path writeTo(Path folder) throws IOException {
        Files.createDirectories(folder);
        Files.writeString(folder.resolve("summary.json"), summary.toPrettyJson());
        for (Map.Entry<String, Chart> chart : charts.entrySet()) {
            Files.writeString(
                    folder.resolve(chart.getKey() + ".svg"), chart.getValue().svg());
        }
        return Files.writeString(folder.resolve("report.html"), page());
    }

    private String page() throws IOException {
        return """
                <!doctype html>
                <html lang="en">
                <meta charset="utf-8">
                <title>Tideline rig: %1$s</title>
                <style>
                  body { font: 15px/1.4 sans-serif; max-width: 1160px; margin: 2em auto; padding: 0 1em }
                  svg { width: 560px; max-width: 100%% }
                  td, th { padding: 2px 10px; text-align: left; vertical-align: top }
                  pre { background: #f4f4f4; padding: 1em; overflow: auto }
                  .held { color: #007a59 } .broken { color: #c00; font-weight: bold }
                </style>
                <h1>%1$s: %2$s</h1>
                <p>%3$s</p>
                <table><tr><th>promise<th>claim<th>checks<th>failed</tr>
                %4$s</table>
                %5$s
                <h2>Scenario</h2><pre>%6$s</pre>
                <h2>Figures</h2><pre>%7$s</pre>
                </html>
                """.formatted(
                        escape(summary.scenario()),
                        summary.promisesHeld()
                                ? "<span class=held>the promises held</span>"
                                : "<span class=broken>a promise was broken</span>",
                        "%,d depots and %,d trains saved %,d writes a second. Machines: %d. Seed: %d."
                                .formatted(
                                        summary.depots(),
                                        summary.trains(),
                                        summary.writesPerSecondSaved(),
                                        history.run().hosts(),
                                        summary.seed()),
                        summary.findings().stream().map(RigReport::row).collect(joining()),
                        charts.values().stream().map(Chart::svg).collect(joining()),
                        escape(history.run().scenarioText()),
                        escape(summary.toPrettyJson()));
    }

    private static String row(Finding finding) {
        String examples = finding.examples().stream()
                .map(example -> "<br><small>" + escape(example) + "</small>")
                .collect(joining());
        return "<tr><td>%d<td>%s%s<td>%,d<td class=%s>%,d</tr>\n"
                .formatted(
                        finding.promise(),
                        finding.claim(),
                        examples,
                        finding.checked(),
                        finding.violations() == 0 ? "held" : "broken",
                        finding.violations());
    }

    private static String escape(String text) {
        return text.replace("&", "&amp;").replace("<", "&lt;");
    }
}

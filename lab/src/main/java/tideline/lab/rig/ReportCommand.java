package tideline.lab.rig;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tideline.lab.rig.check.Finding;
import tideline.lab.rig.history.History;
import tideline.lab.rig.report.RigReport;

/** {@code tideline rig report}. */
@Command(
        name = "report",
        mixinStandardHelpOptions = true,
        description =
                "Merges the hosts' records, checks the promises, and writes report.html and summary.json. Exits with 1 if a promise was broken.")
final class ReportCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FOLDER", arity = "1..*", description = "Searched for records, subfolders included.")
    List<Path> folders = List.of();

    @Option(names = "--out", description = "Where the report goes (default: here).")
    Path out = Path.of(".");

    @Override
    public Integer call() throws IOException {
        return report(History.read(folders), out, new PrintWriter(System.out, true, System.out.charset()));
    }

    static int report(History history, Path out, PrintWriter console) throws IOException {
        RigReport report = new RigReport(history);
        Path page = report.writeTo(out);
        for (Finding finding : report.summary().findings()) {
            console.printf(
                    "%-6s promise %d: %s (%,d of %,d checks failed)%n",
                    finding.violations() > 0 ? "BROKEN" : finding.checked() > 0 ? "held" : "unseen",
                    finding.promise(),
                    finding.claim(),
                    finding.violations(),
                    finding.checked());
            finding.examples().forEach(example -> console.println("         " + example));
        }
        console.println("The report is " + page);
        console.println(report.summary().toJsonLine());
        return report.summary().promisesHeld() ? 0 : 1;
    }
}

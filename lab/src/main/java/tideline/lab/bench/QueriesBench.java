package tideline.lab.bench;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tideline.lab.workload.RecordShape;

@Command(
        name = "queries",
        description = {
            "Builds indexes on a train, brings it back from an outage, and asks for a line's open defects.",
            "The headline is from the link's return to the first answer. Each trial's figures go to stderr as it ends."
        })
final class QueriesBench extends Benchmark {
    @Option(
            names = "--indexes",
            split = ",",
            description = "A trial for each of these numbers of indexes, in turn. At most 3.")
    private List<Integer> indexCounts = List.of(1);

    @Option(names = "--writes", description = "The backlog. Ten minutes are 18 million.")
    private long writes = 18_000_000;

    @Option(names = "--snapshot", description = "The backlog has left the depot's log.")
    private boolean snapshot;

    @Mixin
    private final QueryTrial trial = new QueryTrial();

    @Override
    void adjust(SiteOptions options) {
        options.shape = options.shape == RecordShape.UUID_IDS ? RecordShape.LOCATED_UUIDS : RecordShape.LOCATED_DEFECTS;
    }

    @Override
    void measure(Site site, Report report) throws IOException, InterruptedException, GeneralSecurityException {
        report.put("defects", site.workload().defects()).put("writes", writes);
        try (Past past = new Past(site, writes)) {
            past.preloadDefects();
            past.settle();
            past.leaveWith(Homecoming.names(1));
            if (snapshot) {
                past.truncated(writes);
            } else {
                past.logged(writes);
            }
            past.settle();
        }
        for (int indexes : indexCounts) {
            try (Site fresh = site.another()) {
                fresh.expected().load(site.expected().sample());
                for (String name : List.of(Past.DEPOT, Train.nameOf(0))) {
                    PreparedFolder.copy(site.folderOf(name), fresh.folderOf(name), name);
                }
                trial.run(indexes, fresh, report.appendSection("trials"));
            }
        }
    }
}

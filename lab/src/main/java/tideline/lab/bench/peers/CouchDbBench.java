package tideline.lab.bench.peers;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.fleet.Ports;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.Parallel;
import tideline.lab.measure.Progress;
import tideline.lab.measure.WrongResult;
import tideline.lab.workload.Ndjson;
import tideline.record.Edit;
import tideline.record.Op;
import tideline.testkit.link.LinkProxy;

/**
 * CouchDB sends only the last version of each document. So its source is given only those, in the order of their last
 * writes, which also spares it the lists of earlier revisions.
 */
@Command(name = "couchdb", description = "Times CouchDB's replication on catch-up's backlog.")
public final class CouchDbBench extends PeerBench {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int DOCUMENTS_IN_A_REQUEST = 5_000;
    private static final int LOADERS = 8;

    @Option(names = "--home", description = "CouchDB's folder, which has bin/couchdb and etc/default.ini.")
    private Path home = Path.of("/opt/couchdb");

    @Override
    protected void measure(Testbed testbed, BenchReport report) throws Exception {
        int port = Ports.freeBlock(2);
        try (var source = new CouchDbNode(home, testbed.folderOf("source"), List.of(), port);
                LinkProxy link = linkTo(port);
                var replica = new CouchDbNode(home, testbed.folderOf("replica"), asATrain(testbed), port + 1)) {
            load(testbed, source);
            time(
                    source.handle(),
                    replica.handle(),
                    link,
                    report,
                    () -> replica.pullFrom(link.address().getPort()));
            report.put("records", countEqualDocuments(source, replica));
        }
    }

    /** Fails at the first document that differs, and shows both versions. */
    private static long countEqualDocuments(CouchDbNode source, CouchDbNode replica)
            throws IOException, InterruptedException {
        long count = 0;
        String last = "";
        while (true) {
            String after = last;
            List<List<JsonNode>> pages = Parallel.map(List.of(source, replica), node -> node.documentsAfter(after));
            List<JsonNode> sent = pages.getFirst();
            List<JsonNode> received = pages.getLast();
            WrongResult.unless(sent.size() == received.size(), "the counts of documents after '%s' differ", after);
            if (sent.isEmpty()) {
                return count;
            }
            for (int i = 0; i < sent.size(); i++) {
                WrongResult.unless(
                        sent.get(i).toString().equals(received.get(i).toString()),
                        "%s arrived as %s",
                        sent.get(i),
                        received.get(i));
            }
            count += sent.size();
            last = sent.getLast().required("_id").asText();
        }
    }

    private void load(Testbed testbed, CouchDbNode source) throws Exception {
        Map<String, ObjectNode> documents = new LinkedHashMap<>();
        forEachStretch(testbed, edits -> {
            for (Edit edit : edits) {
                apply(edit, documents);
            }
        });
        Progress.say("saving %,d documents", documents.size());
        for (List<List<ObjectNode>> requests : documents.values().stream()
                .gather(Gatherers.windowFixed(DOCUMENTS_IN_A_REQUEST))
                .gather(Gatherers.windowFixed(LOADERS))
                .toList()) {
            Parallel.forEach(requests, source::save);
        }
    }

    private static void apply(Edit edit, Map<String, ObjectNode> documents) throws IOException {
        String id = edit.key().id();
        ObjectNode document = documents.remove(id) instanceof ObjectNode before && edit.op() == Op.PATCH
                ? before.without("_deleted")
                : JSON.createObjectNode().put("_id", id);
        documents.put(
                id,
                edit.op() == Op.DELETE
                        ? document.put("_deleted", true)
                        : JSON.readerForUpdating(document).readValue(Ndjson.body(edit.fields())));
    }
}

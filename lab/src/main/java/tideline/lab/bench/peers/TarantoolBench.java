package tideline.lab.bench.peers;

import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.fleet.Ports;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.Parallel;
import tideline.lab.workload.Ndjson;
import tideline.testkit.link.LinkProxy;

/** Tarantool keeps everything in memory, and sends no names of fields. */
@Command(
        name = "tarantool",
        description = "Times Tarantool memtx on catch-up's backlog. Needs `tarantool` on the path.")
public final class TarantoolBench extends PeerBench {
    @Override
    protected void measure(Testbed testbed, BenchReport report) throws Exception {
        int port = Ports.freeBlock(2);
        try (var source = new TarantoolNode(testbed.folderOf("source"), List.of(), port);
                LinkProxy link = linkTo(port);
                var replica = new TarantoolNode(
                        testbed.folderOf("replica"),
                        asATrain(testbed),
                        port + 1,
                        link.address().getPort())) {
            replica.ask("unlink");
            Path file = testbed.folderOf("backlog.ndjson");
            try (OutputStream out = Files.newOutputStream(file)) {
                forEachStretch(testbed, edits -> out.write(Ndjson.batch(edits)));
            }
            long end = Long.parseLong(source.ask("load " + file));
            Files.delete(file);

            time(source.handle(), replica.handle(), link, report, () -> {
                replica.ask("link");
                while (Long.parseLong(replica.ask("position")) < end) {
                    Thread.sleep(POLL_MILLIS);
                }
            });
            compare(Parallel.map(List.of(source, replica), node -> node.ask("checksum")), report);
        }
    }
}

package tideline.server.api.records;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.server.TestServer;
import tideline.server.net.Address;
import tideline.testkit.link.LinkProxy;

class MadeUpLineTest {
    @Test
    void aLineThatNamesUnusedTicksRemovesNothingThatAnOfflineTrainSavesLater(@TempDir Path dir) throws Exception {
        try (var depot = TestServer.depot(dir, "depot");
                var link = LinkProxy.to(new InetSocketAddress("127.0.0.1", Address.parse(depot.listenAddress()).port()));
                var train = TestServer.train(dir, "train", "127.0.0.1:" + link.address().getPort())) {
            String first = train.put("/v1/records/c/0?wait_for=peer&timeout=60s", "{}").tag();
            link.setRefusing(true);
            depot.call("POST", "/v1/batch", """
                    {"op":"salvaged-patch","collection":"c","id":"1","body":{"a":1},"salvaged":{"tag":"train:00000000000000aa:7","stamp":"5","replaces":[{"tag":"%s00"}]}}
                    """.formatted(first));
            String saved = train.call("PATCH", "/v1/records/c/1", "{\"b\":2}").expect(200).tag();
            link.setRefusing(false);

            var record = depot.get("/v1/records/c/1?timeout=60s&wait_for=" + saved).expect(200).json();
            assertEquals(2, record.at("/body/b").asInt(), record.toString());
        }
    }
}

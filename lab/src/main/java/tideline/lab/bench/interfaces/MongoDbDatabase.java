package tideline.lab.bench.interfaces;

import static com.mongodb.client.model.Filters.and;
import static com.mongodb.client.model.Filters.eq;
import static com.mongodb.client.model.Filters.gt;
import static com.mongodb.client.model.Filters.gte;
import static com.mongodb.client.model.Sorts.ascending;
import static com.mongodb.client.model.Sorts.descending;

import com.mongodb.WriteConcern;
import com.mongodb.client.FindIterable;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.InsertManyOptions;
import com.mongodb.client.model.Updates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.bson.RawBsonDocument;
import tideline.base.disk.FileTrees;
import tideline.lab.fleet.Ports;

/** One {@code mongod}, whose writes wait for its journal. */
final class MongoDbDatabase implements Database {
    private final Path folder = Files.createTempDirectory("tideline-mongodb-");
    private final Process server;
    private final Thread onExit;
    private final MongoClient client;
    private final MongoCollection<RawBsonDocument> assets;

    MongoDbDatabase(Path mongod) throws IOException {
        int port = Ports.freeBlock(1);
        server = new ProcessBuilder(
                        mongod.toString(),
                        "--dbpath=" + folder,
                        "--bind_ip=127.0.0.1",
                        "--port=" + port,
                        "--nounixsocket",
                        "--wiredTigerCacheSizeGB=3")
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("log").toFile())
                .start();
        onExit = new Thread(server::destroyForcibly);
        Runtime.getRuntime().addShutdownHook(onExit);
        System.setProperty("org.slf4j.simpleLogger.log.org.mongodb", "warn");
        client = MongoClients.create("mongodb://127.0.0.1:" + port);
        assets = client.getDatabase("bench")
                .getCollection("assets", RawBsonDocument.class)
                .withWriteConcern(WriteConcern.JOURNALED);
        // This waits for the server to start.
        assets.estimatedDocumentCount();
    }

    /** As {@code mongoimport} does with four workers. */
    @Override
    public void load(Path ndjson) throws IOException {
        try (Stream<String> lines = Files.lines(ndjson)) {
            lines.gather(Gatherers.windowFixed(5_000))
                    .gather(Gatherers.mapConcurrent(
                            4,
                            batch -> assets.insertMany(
                                    batch.stream().map(RawBsonDocument::parse).toList(),
                                    new InsertManyOptions().ordered(false))))
                    .forEach(result -> CallTimer.require(true, result.wasAcknowledged()));
        }
    }

    @Override
    public void buildIndex() {
        assets.createIndex(ascending("line", "seen_at"));
    }

    @Override
    public long export() {
        long count = 0;
        for (RawBsonDocument asset : assets.find()) {
            count += asset.toJson().isEmpty() ? 0 : 1;
        }
        return count;
    }

    @Override
    public Session connect() {
        return new Session() {
            @Override
            public String get(String id) {
                return Objects.requireNonNull(assets.find(eq(id)).first()).toJson();
            }

            @Override
            public List<String> pageAfter(String id) {
                return ids(assets.find(gt("_id", id)).sort(ascending("_id")).limit(Assets.PAGE));
            }

            @Override
            public List<String> lastIds() {
                return ids(assets.find().sort(descending("_id")).limit(Assets.TOP));
            }

            @Override
            public List<String> newest(int line) {
                return ids(assets.find(eq("line", line))
                        .sort(descending("seen_at"))
                        .limit(Assets.TOP));
            }

            @Override
            public long count() {
                return assets.countDocuments();
            }

            @Override
            public long countWorn(int line) {
                return assets.countDocuments(and(eq("line", line), gte("wear_um", Assets.WORN_UM)));
            }

            @Override
            public void setWear(String id, int wearUm) {
                CallTimer.require(
                        1L,
                        assets.updateOne(eq(id), Updates.set("wear_um", wearUm)).getMatchedCount());
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public void close() {
        client.close();
        Runtime.getRuntime().removeShutdownHook(onExit);
        server.destroyForcibly().onExit().join();
        FileTrees.delete(folder);
    }

    private static List<String> ids(FindIterable<RawBsonDocument> found) {
        return found.map(asset -> asset.getString("_id").getValue()).into(new ArrayList<>());
    }
}

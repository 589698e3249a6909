import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.util.*;
import org.apache.lucene.document.*;
import org.apache.lucene.index.*;
import org.apache.lucene.search.*;
import org.apache.lucene.store.FSDirectory;
import org.rocksdb.*;

/**
 * A trial of RocksDB against Lucene under one index on (line, status, logged_at), without the store. It builds, and then
 * repeats what a replica does each 10 ms: 45 records change, become visible, and now and then a query takes the first 125.
 * Run it with both jars on the class path: java IndexEngines.java rocksdb|lucene FOLDER
 */
public class IndexEngines {
    static final int RECORDS = 2_000_000;
    static final Random RANDOM = new Random();

    interface Engine {
        void put(int id, int line, int status, long at, boolean isNew) throws Exception;

        void publish() throws Exception;

        int newest(int line) throws Exception;
    }

    public static void main(String[] args) throws Exception {
        Path folder = Path.of(args[1]);
        Engine engine = args[0].equals("lucene") ? lucene(folder) : rocks(folder);
        double start = cpuSeconds();
        for (int id = 0; id < RECORDS; id++) {
            change(engine, id, true);
            if (id % 100_000 == 0) engine.publish();
        }
        engine.publish();
        double built = cpuSeconds();
        double queryMillis = 0;
        var threads = ManagementFactory.getThreadMXBean();
        int rounds = 3_000;
        for (int round = 0; round < rounds; round++) {
            for (int i = 0; i < 45; i++) change(engine, RANDOM.nextInt(RECORDS), false);
            engine.publish();
            if (round % 5 == 0) {
                long before = threads.getCurrentThreadCpuTime();
                if (engine.newest(RANDOM.nextInt(400)) != 125) throw new AssertionError();
                queryMillis += (threads.getCurrentThreadCpuTime() - before) / 1e6;
            }
        }
        System.out.printf("%s: build %.1f CPU-s, a round %.2f CPU-ms, a query %.2f CPU-ms, %d MB%n", args[0], built - start,
                ((cpuSeconds() - built) * 1e3 - queryMillis) / rounds, queryMillis * 5 / rounds,
                Files.list(folder).mapToLong(file -> file.toFile().length()).sum() >> 20);
        Runtime.getRuntime().halt(0);
    }

    static void change(Engine engine, int id, boolean isNew) throws Exception {
        engine.put(id, RANDOM.nextInt(400), RANDOM.nextInt(5), RANDOM.nextLong(1L << 35), isNew);
    }

    static double cpuSeconds() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
    }

    static Engine rocks(Path folder) throws Exception {
        RocksDB.loadLibrary();
        RocksDB db = RocksDB.open(new Options().setCreateIfMissing(true).setWriteBufferSize(32 << 20)
                .setCompressionType(CompressionType.LZ4_COMPRESSION), folder.toString());
        WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
        WriteBatch batch = new WriteBatch();
        return new Engine() {
            public void put(int id, int line, int status, long at, boolean isNew) throws Exception {
                byte[] name = "rD%010d".formatted(id).getBytes();
                byte[] entry = prefix(line, status).putLong(at).put(name).array();
                if (!isNew && db.get(name) instanceof byte[] before) batch.delete(before);
                batch.put(entry, new byte[0]);
                batch.put(name, entry);
            }

            public void publish() throws Exception {
                db.write(unlogged, batch);
                batch.clear();
            }

            public int newest(int line) {
                try (RocksIterator entries = db.newIterator()) {
                    int found = 0;
                    for (entries.seekForPrev(prefix(line, 1).array()); found < 125 && entries.key().length > 0; entries.prev()) found++;
                    return found;
                }
            }

            ByteBuffer prefix(int line, int status) {
                return ByteBuffer.allocate(24).put((byte) 'e').putShort((short) line).put((byte) status);
            }
        };
    }

    static Engine lucene(Path folder) throws Exception {
        IndexWriter writer = new IndexWriter(new org.apache.lucene.store.NRTCachingDirectory(FSDirectory.open(folder), 5, 32),
                new IndexWriterConfig().setRAMBufferSizeMB(32));
        SearcherManager searchers = new SearcherManager(writer, null);
        Sort newestFirst = new Sort(LongField.newSortField("at", true, SortedNumericSelector.Type.MAX));
        return new Engine() {
            public void put(int id, int line, int status, long at, boolean isNew) throws Exception {
                String name = "D%010d".formatted(id);
                List<Field> fields = List.of(new StringField("id", name, Field.Store.YES),
                        new StringField("line", "" + line, Field.Store.NO), new StringField("status", "" + status, Field.Store.NO),
                        new LongField("at", at, Field.Store.NO));
                if (isNew) writer.addDocument(fields);
                else writer.updateDocument(new Term("id", name), fields);
            }

            public void publish() throws Exception {
                searchers.maybeRefreshBlocking();
            }

            public int newest(int line) throws Exception {
                IndexSearcher searcher = searchers.acquire();
                var query = new BooleanQuery.Builder().add(new TermQuery(new Term("line", "" + line)), BooleanClause.Occur.FILTER)
                        .add(new TermQuery(new Term("status", "0")), BooleanClause.Occur.FILTER).build();
                ScoreDoc[] hits = searcher.search(query, 125, newestFirst).scoreDocs;
                var stored = searcher.storedFields();
                for (ScoreDoc hit : hits) stored.document(hit.doc);
                searchers.release(searcher);
                return hits.length;
            }
        };
    }
}

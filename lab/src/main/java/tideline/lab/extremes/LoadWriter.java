package tideline.lab.extremes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tideline.lab.fleet.Api;
import tideline.lab.measure.WrongResult;

/** Sends a load to one replica, and knows how much of it each replica must have and may have. Thread-safe. */
final class LoadWriter {
    /** Leaves room for one more line of the largest size. */
    private static final int FULL_BATCH_BYTES = (15 << 20) - 1024;

    private final Load load;
    private final Api home;
    private final Map<String, Long> shownByUrl = new ConcurrentHashMap<>();
    private volatile long sent;
    private volatile String lastTag = "";

    LoadWriter(Load load, Api home) {
        this.load = load;
        this.home = home;
    }

    Load load() {
        return load;
    }

    long sent() {
        return sent;
    }

    /** How many edits a replica has been seen to have. It must never show fewer. */
    long shownAt(Api replica) {
        return shownByUrl.getOrDefault(replica.url(), 0L);
    }

    void noteShownAt(Api replica, long edits) {
        shownByUrl.merge(replica.url(), edits, Math::max);
    }

    void noteWiped(Api replica) {
        shownByUrl.remove(replica.url());
    }

    void writeAll() throws IOException, InterruptedException {
        String fields = "{\"fields\":[\"" + ReadWindow.ROUND + "\",\"f0\"]}";
        home.call("PUT", "/v1/indexes/" + load.collection(0) + "/by-round", fields);
        for (long next = 0; next < load.edits(); ) {
            var batch = new StringBuilder();
            long end = Math.min(load.edits(), next + load.batchLines());
            while (next < end && batch.length() < FULL_BATCH_BYTES) {
                appendLine(next++, batch);
            }
            sent = next;
            var tags = home.batch(batch.toString().getBytes(ISO_8859_1), "?merge=" + load.merge())
                    .json()
                    .required("tags");
            lastTag = tags.get(tags.size() - 1).asText();
            noteShownAt(home, next);
        }
    }

    /** Once all is written. */
    void awaitShownAt(Api replica) throws IOException, InterruptedException {
        int status = 503;
        for (int minutes = 0; status == 503 && minutes < 10; minutes++) {
            status = replica.get("/v1/clocks?timeout=60s&wait_for=" + lastTag).status();
        }
        WrongResult.unless(status == 200, "%s never reached %s", load.name(), replica.url());
        noteShownAt(replica, load.edits());
    }

    private void appendLine(long edit, StringBuilder out) {
        int record = (int) (edit % load.records());
        int round = (int) (edit / load.records());
        out.append("{\"op\":\"").append(load.op(round));
        out.append("\",\"collection\":\"").append(load.collection(record));
        out.append("\",\"id\":\"").append(Load.id(record)).append('"');
        if (!load.op(round).equals("delete")) {
            out.append(",\"body\":{\"" + ReadWindow.ROUND + "\":").append(round);
            for (int field = 0; field < load.fields() && !load.isEnding(round); field++) {
                out.append(",\"").append(load.fieldName(round, field)).append("\":\"");
                Values.append(load, edit, field, out);
                out.append('"');
            }
            out.append('}');
        }
        out.append("}\n");
    }
}

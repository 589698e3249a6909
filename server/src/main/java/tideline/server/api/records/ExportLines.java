package tideline.server.api.records;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import tideline.clock.Lineage;
import tideline.query.ViewSource;
import tideline.query.scan.ParallelScan;
import tideline.query.scan.RecordSink;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.entry.StoredRecord;
import tideline.server.api.call.Interruption;
import tideline.server.api.json.JsonOutput;
import tideline.server.api.json.RecordWriter;
import tideline.store.api.View;

/** Writes records as the lines of an export. */
final class ExportLines implements RecordSink {
    private final OutputStream out;
    private final RecordWriter writer;
    private long count;

    private ExportLines(Lineage lineage, OutputStream out) {
        this.out = out;
        try {
            this.writer = new RecordWriter(JsonOutput.generator(out), lineage);
        } catch (IOException e) {
            throw new Interruption(e);
        }
    }

    /**
     * Returns how many records the view shows.
     *
     * @param view which {@code views} has paced
     */
    static long write(View view, ViewSource views, Lineage lineage, OutputStream out) throws IOException {
        var lines = new ExportLines(lineage, out);
        try (JsonGenerator _ = lines.writer.json()) {
            new ParallelScan(view, views.helpers(), null, new Key(Key.USERS, ""), ParallelScan.END, lines).run();
        }
        return lines.count;
    }

    @Override
    public void accept(Key key, StoredRecord stored) {
        if (stored.visible(key) instanceof Merged record) {
            try {
                writer.writeForExport(record);
                writer.json().writeRaw('\n');
            } catch (IOException e) {
                throw new Interruption(e);
            }
            count++;
        }
    }

    @Override
    public Batch newBatch() {
        var text = new ByteArrayOutputStream();
        var ahead = new ExportLines(writer.lineage(), text);
        return new Batch() {
            @Override
            public void add(Key key, StoredRecord stored) {
                ahead.accept(key, stored);
            }

            @Override
            public long heapBytes() {
                return text.size();
            }

            @Override
            public void deliver() {
                try {
                    ahead.writer.json().close();
                    writer.json().flush();
                    text.writeTo(out);
                } catch (IOException e) {
                    throw new Interruption(e);
                }
                count += ahead.count;
            }
        };
    }
}

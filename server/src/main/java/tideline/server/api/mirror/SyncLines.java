package tideline.server.api.mirror;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.clock.Lineage;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.entry.StoredRecord;
import tideline.server.api.json.JsonOutput;
import tideline.server.api.json.RecordWriter;

/** Writes the lines that say what has become of records. Closing it leaves the stream open. */
final class SyncLines implements AutoCloseable {
    private final JsonGenerator json;
    private final RecordWriter records;
    private final boolean listsTags;

    /** @param listsTags whether each record lists the writes that have values in it */
    record Style(Lineage lineage, boolean listsTags) {}

    SyncLines(OutputStream out, Style style) throws IOException {
        json = JsonOutput.generator(out);
        records = new RecordWriter(json, style.lineage());
        listsTags = style.listsTags();
    }

    /** @param record what readers see of the stored one, or null if it does not exist */
    void write(Key key, @Nullable Merged record, Supplier<StoredRecord> stored) throws IOException {
        json.writeStartObject();
        if (record == null) {
            json.writeObjectFieldStart("removed");
            json.writeStringField("collection", key.collection());
            json.writeStringField("id", key.id());
            json.writeEndObject();
        } else {
            json.writeObjectFieldStart("record");
            json.writeStringField("collection", key.collection());
            records.writeMembers(record);
            if (listsTags) {
                records.writeTags(record, stored.get());
            }
            json.writeEndObject();
        }
        json.writeEndObject();
        json.writeRaw('\n');
    }

    void writeReset() throws IOException {
        json.writeRaw("{\"reset\":true}\n");
    }

    /** Passes on what it has buffered, without flushing the stream. */
    void flush() throws IOException {
        json.flush();
    }

    @Override
    public void close() throws IOException {
        json.close();
    }
}
